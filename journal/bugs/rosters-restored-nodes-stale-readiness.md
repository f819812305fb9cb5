# A restored node's stale readiness handed over to a roster without a quorum

**Found by** a model acting as a tester, on real processes.

**How it showed.** A change waited for a night. One bank lost its disk and caught up, and then the newcomer and a member stopped. The banks switched to a roster with two of four nodes running.

**Cause.** The next roster's file was only on the lost disk. A node without a link to that roster was taken for a leaver, and left its old word standing.

**Fix.** A node that lacks the file takes its word back. It counts again once its bank repeats `roster approve`. That it does not fetch the file by itself is part of a [known issue](../../docs/reference/known-issues.md).

**Tests.** `test_a_restored_node_vouches_for_no_roster_that_it_cannot_see`.
