# A restored node dropped its vote to extend, or its word on a cut-off, at the next change of roster

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank voted to extend a night, was restored from an earlier backup and caught up. After a key rotation its vote was gone, the night was sealed at its old cut-off, and a bank was shut out.
- **Cause.** A change carries the words on the disk. A restored desk learnt its approvals and votes to cancel from the log, but not its words on cut-offs.
- **Fix.** It learns those too. That also removes a special case for a manual cut-off that the disk had lost.
- **Test.** `votes_that_a_restored_node_has_learnt_from_the_log_cross_a_change`.
- **Cost.** None. If the roster changes before the restore, no log has those two votes any more, and the bank gives them again.
