# `recover` counted an order that it had dropped

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** At a bank that had been removed and added again it said "Brought back 1 standing order", and there was none.
- **Cause.** The node answered 204 for an order that the ledger no longer named.
- **Fix.** It answers `closed`. `recover` does not count that, and says to set the order again. A reseal discards such records.
- **Test.** `test_an_order_that_ended_with_the_banks_membership_is_not_counted`.
