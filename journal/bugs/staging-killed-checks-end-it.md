# Three checks that were killed ended a staging

- **Found by** a model, by reading. A test then showed it on real processes.
- **How it showed.** A host killed the new binary three times, a second apart, as one that is short of memory does. The node unstaged for good.
- **Cause.** A check that came to no verdict counted as one that had failed.
- **Fix.** A kill, a timeout or a start that the host refuses for the moment leaves the staging as it is, and the check is made again. After three, nothing waits for it: the node says that it has not passed a test run, and an outdated one erases what has expired.
- **What stays.** A verdict still ends a staging, also one on free disk. The others must not count on a node that is known to be unable to follow.
- **Test.** `test_checks_that_are_killed_end_no_staging_and_pass_no_test`.
