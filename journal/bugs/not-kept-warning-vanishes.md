# An old result lost its `not-kept` warning

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Once 64 later nights had had no room to keep either, `result` gave no warning at any bank.
- **Cause.** Only the ledger knows which nights had no room, and it remembered the last 64.
- **Fix.** It remembers all, as it does every session's name. A note at each node lost, since one that was away for those nights would have none.
- **Test.** `a_night_that_kept_nothing_is_known_after_any_number_of_others`.
- **Cost.** The ledger has such a night's name twice.
