# A query that lapsed at a change of members could not be cancelled

- **Found by** a tester (a model), on real processes.
- **How it showed.** Every bank's `cancel` exited 0. The query stayed `stalled`, and `result --wait` timed out.
- **Cause.** Votes to cancel a session that a switch has dropped count when it opens again, and this one never could.
- **Fix.** The ledger ends such a session as cancelled once it has a quorum of those votes.
- **Tests.** `test_a_quorum_cancels_a_query_that_lapsed_at_a_change_of_members`.
