# A publisher that was named again could go back to an old revision

**Found by** a model acting as a tester, on real processes.

**How it showed.** Its old job exited 0, and put old limits in force.

**Cause.** A change of publisher forgot the revisions.

**Fix.** The ledger keeps each publisher's highest.

**Test.** `test_an_old_job_of_a_publisher_that_is_named_again_undoes_nothing`.
