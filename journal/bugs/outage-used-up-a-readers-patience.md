# An outage used up a reader's patience

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a partition, a reader with inputs opened beside its night, and was blank.
- **Cause.** It waits ten minutes for a night that no quorum has approved, and those ran while the ledger could show no approval.
- **Fix.** They start once the ledger shows the bank's own word on that night.
- **Tests.** `test_an_outage_uses_up_no_readers_patience`.
