# A query read nights in the order of their opening

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A change from one night to the next was certified with the wrong sign, if the later night was approved first or a new key opened both again.
- **Cause.** Nights with manual cut-offs were sorted by their place in the ledger.
- **Fix.** Each has a time, which is its cut-off or else that of its result. The ledger had it already, for the expiry, so nights of 0.4.0 have it too. One that has none yet stays where it was named. Our first fix put that one last, even after a later cut-off, which a second tester caught.
- **Tests.** `test_nights_with_manual_cutoffs_are_read_in_the_order_of_their_results`, `test_a_night_with_no_time_yet_is_read_where_it_is_named`.
