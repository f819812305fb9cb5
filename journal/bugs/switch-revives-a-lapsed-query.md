# A new key revived a lapsed query, and lost an open one

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a rotation, a query ran on two approvals that had never seen a newer one, and the two answers gave one bank's figure. Another query, which was open, never opened again.
- **Cause.** Terms name how many sessions have read a night. A switch took the dropped sessions out of that list, so its length could come back, and a dropped session's own could not.
- **Fix.** The list only grows, and a dropped session opens again on its own entry. A lapsed approval stays in `status`, with its reason.
- **Tests.** `test_a_new_key_neither_drops_an_open_query_nor_revives_a_lapsed_one`, `a_dropped_query_opens_again_on_its_own_read_and_a_lapsed_one_does_not`.
- **Cost.** Release 5 shortens the list when it closes its own epoch, so the upgrade from it still has the fault. The changelog says what to do before it.
