# `upgrade wait` did not exit 4 at a bank that had not staged the release

**Found by** a model acting as a tester, on real processes. It waited until the attempt was over, when it was too late to stage.

**Cause.** It looked at the staging only once the node was `outdated`.

**Fix.** It also refuses at an active node that neither stages that release nor checks a staging.

**Test.** `test_a_bank_that_has_not_staged_a_release_does_not_wait_for_it`.

**Cost.** None.
