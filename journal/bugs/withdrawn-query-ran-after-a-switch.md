# A query ran on approvals that had been withdrawn

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Three banks approved a query that could not open yet, and two withdrew. After a new key it opened, and gave its outputs.
- **Cause.** Whatever a quorum had approved at a switch counted as having been open, so an ending was only a vote to cancel. A night still needs a quorum's books then, but a query needs nothing.
- **Fix.** The kept nights say whether a query has ever opened. If not, the ledger lists no bank for it that has ended its approval. A second tester found that no quorum could then cancel it, as votes counted only at the opening. They now count at once, for any session that is carried.
- **Tests.** `test_a_query_that_never_opened_stays_withdrawn_after_a_new_key`.
