# A node took up an interrupted night that its bank had cancelled, corrected or already run

**Found by** a model acting as a tester of this round's fixes, on real processes. These were three finds.

**How it showed.** A node was restored from the backup of the upgrade. With no command, it filed its saved draft over a receipted book, or took the bank's vote to cancel back. Without any restore, `cancel` of an interrupted name said that it had voted, and the standing order then approved that night.
And when two other members lost their disks, a night with receipts opened again, and the node filed its saved book.

**Cause.** What the bank had since done about an interrupted night was only on its disk, and `cancel` there cast no vote.

**Fix.** The engine files saved figures [over no book](books-saved-figures-outdated-wrongly.md), and the approval's warning says so. `cancel` logs a withdrawal. The node resumes no night that the bank has declined, nor one for which it has a receipt of the earlier release. A standing order passes over an interrupted night.

**Test.** `test_cancel_of_an_interrupted_night_stands_if_the_others_open_it` and `test_a_restored_node_files_no_saved_figures_over_a_later_book`. The check of the old receipt has none of its own, as members now recall such a name and it does not open.

**Costs and misses.** If the bank cancels, approves the night again by hand and files nothing, a restore to before the `cancel` files the saved book.
