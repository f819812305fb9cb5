# A publication after the last staging crossed the switch unmeasured

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Nights of release 6 ran on a publication that it takes only with reviews. With one that named other declarations no night opened, while its repeat exited 0, and only the publisher could mend that.
- **Cause.** Only the staging measured the publication in force, and 0.4.0 takes others for days after it.
- **Fix.** No night takes the version that crosses until a quorum has measured it, on the final state. If it fails, it is not in force: `status` has an error, and the repeat exits 4. A review, a sound publication or t+1 new copies end the wait, so the banks need no publisher.
- **Why the wait is a limit.** 0.4.0 has confirmed that publication, and cannot be changed. The next night can run on it, which was this bug. It can run on older tables, which [missed a breach](series-switch-drops-the-publication.md). Or it can wait. To refuse the switch is no fourth way, as 0.4.0 then runs on it.
- **Tests.** `test_a_publication_that_now_needs_reviews_stops_a_staging_and_waits_for_them`, and `series/tests/doubts.rs`.
- **Cost.** One check by a quorum before a series' first night under release 6.
