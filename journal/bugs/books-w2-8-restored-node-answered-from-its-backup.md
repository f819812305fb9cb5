# A restored node called a corrected draft accepted, and said that it had no results

- **Found by** a model acting as a tester.
- **How it showed.** For the 12 s of catching up, `results` exited 0 with "No result has been delivered yet". Once the node took commands, and until it had the night's result, it listed a draft as `accepted` that the bank had corrected since the backup.
- **Cause.** The list of results asked nothing. The list of submissions had its own test of whether the node could know, which was weaker than that of `receipt`.
- **Fix.** A node with no result answers `unavailable` until it knows the latest. Both questions about a bank's books now share one test.
- **Tests.** `a_node_with_an_empty_disk_does_not_say_that_there_are_no_results`, `a_restored_node_calls_no_draft_accepted_before_it_has_the_result`.
- **Cost.** A new node without a quorum answers `results` with `unavailable`, and no longer with an empty list. A node that has some results lists them while it catches up.
