# The package runs version 0.4.0 unchanged until the switch

**Found by** a tester (a model), on real processes. Control totals that a job gave in the environment or in the header were ignored in silence, and a cut book was certified. An outdated node also keeps the shares of expired nights.

**Cause.** Release 5 serves until the switch, and at an outdated node after it. No fix in release 6 reaches it.

**Tried.** Version 0.4.1 is commit `e3c1f71d`, which this history has by a merge with `-s ours`. It has the rulebook of 0.4.0, and fixes both. Real nodes of the two builds shared nights, went back, and switched to release 6 together.
But its own `.ci/run` has not passed: both runs were on an overloaded machine, and tests of real processes failed. The fix of a restored node's stale readiness is left out, as its test fails on release 5.

**Next.** Run that commit's `.ci/run` on an idle machine, and find the cause of each failure. Then set `earlier_commit`, have `.ci/last-release` build it, and switch from a roster of both builds in CI.

**Tests.** `test_control_totals_in_the_environment_count_before_the_switch` and `test_a_node_that_stays_on_the_last_release_erases_an_expired_night`, which are expected to fail.

Commit e897600a packages 0.4.1 and tests a mixed roster. It waits for that branch's CI to pass.
