# A restored node gave an old night as `latest`, and a corrected draft as accepted

- **Found by** a model acting as a tester.
- **How it showed.** For the 11 s until it had caught up, `result latest --wait --out` exited 0 and replaced the newer night's files with the older's.
- **Cause.** `latest` and the list of submissions were read from the disk, which cannot tell a restore from a restart.
- **Fix.** Both answer `unavailable` until the node has joined the log, and `latest` also while a result is still being fetched. A bank that has left is exempt, and results are served by name as before.
- **Tests.** `a_restored_node_names_no_latest_result_and_no_accepted_book_until_it_has_caught_up`. The test of each bank's own report asked for `latest` straight after a restart, and now waits first.
- **Cost.** After a start, `latest` needs a quorum in reach.
