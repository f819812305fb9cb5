# A switch made orders move an open night's approvals

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a rotation, a reading series certified yesterday's figures under today's name. Other nights reopened on tomorrow's terms, or split between two sets and never opened.
- **Cause.** A new epoch lists no terms until members cast them again. Orders took that for a night without a quorum, and worked its terms out anew while the night that it reads was in no list.
- **Fix.** The ledger [derives from the decisions](../carried-nights.md) what a quorum stands by, and orders treat such a night as open.
- **Tests.** `test_an_open_night_keeps_its_terms_though_tomorrows_are_ordered`, `test_an_open_series_still_reads_tonight_after_a_new_key`.
