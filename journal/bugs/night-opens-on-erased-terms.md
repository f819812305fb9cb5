# A night opened on terms that every member had erased

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a switch, a night was open and "Not approved" at all nodes. If it sealed, every later result waited, even after `abandon`.
- **Cause.** Each node erased a proposal as soon as its order left it, while its vote for it was still on its way to the log.
- **Fix.** No proposal is erased while an approval is on its way. Orders [no longer move at a switch](switch-moves-an-open-nights-approvals.md), and an order that makes the opened terms itself needs no peer for them.
- **Tests.** `a_proposal_stays_until_the_ledger_has_the_decision_that_leaves_it`, `test_an_open_series_still_reads_tonight_after_a_new_key`.
