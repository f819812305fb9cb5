# Healthy nodes stayed in a failed test run, and no quorum served

- **Found by** a model that tested release 7, and shown by a tester (a model) on real processes.
- **How it showed.** Two of four nodes were killed as the test run began, and restarted into the old release. The other two were still in the run 210 s later.
- **Cause.** A test run went on trying until its ten minutes were over, even with too few members linked.
- **Fix.** It gives up after 70 s without a quorum of links, which is the tolerated skew of clocks and ten seconds. It tells its node so, which then reports that it never linked or had no result. It also links up before it reads the archive, so that a long archive does not look like an absence. A member that is back in the old release cannot be told from one that has yet to begin, so no shorter wait is safe.
- **Test.** `test_the_others_leave_a_test_run_that_has_lost_its_quorum`.
- **Cost.** An outage of the network of over 70 s now fails a test run, which must then be approved again.
