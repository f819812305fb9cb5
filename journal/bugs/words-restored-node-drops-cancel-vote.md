# A restored node did not learn its vote to cancel, and a change of roster dropped the vote

> Outdated by [decisions](../decisions.md).

A model acting as a tester of this round's fixes found it.

**How it showed.** A bank was backed up, voted to cancel an open night, and was restored. After a change of roster two more banks voted, and the night stayed open.

**Cause.** The desk took a logged stance only for a session on which its disk had one already. Only the disk's stances are carried.

**Fix.** It takes every later stance from the log, when it takes the later words.

**Test.** `a_vote_to_cancel_that_a_restored_node_has_learnt_crosses_a_change`.

**Cost.** None.
