# Not a bug: after a restart, an earlier `set` outlasts a `clear` that never exited 0

- **The lead.** `schedule clear` exits 3, and after a restart the earlier `set` has won.
- **What holds.** A `clear` that the node has taken ends every revision that its disk knows of, and a `set` that still waits. That outlasts a crash, with or without a quorum.
- **What was seen.** An empty disk took a `clear`, which exited 5, and restarted before it had read the log. Revision 2 of the order then stood, and the repeated `clear` ended it.
- **Why that stays.** Such a disk is the same as a backup from before a later `set`, which its ending must not undo. The command had not exited 0, and the manual says to repeat it. With `--revision` it needs no repeat.
- **Test.** `test_a_clear_whose_node_dies_still_ends_the_order_that_waited_before_it`.
