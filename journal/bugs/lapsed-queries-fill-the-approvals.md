# Lapsed approvals of queries stopped a standing order

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two banks had 16 approvals of queries that could never open. Their orders could not approve tonight.
- **Cause.** Only an approval whose timed cut-off had passed made room for another.
- **Fix.** One whose night has had another read, or has gone, makes room first.
- **Tests.** `test_lapsed_approvals_of_queries_stop_no_standing_order`.
