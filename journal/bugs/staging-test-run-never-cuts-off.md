# A test run never reached its cut-off if the banks' orders differed

**Found by** CI. `upgrade wait` went on until the run's time was up, and no member passed.

**Cause.** Members whose orders differ approve a second time, to agree on one job. A cut-off that names no revision is refused after a second approval, and the test run took that refusal for a night that had gone on without it.

**Fix.** It names its approval, and votes again for as long as the night is open and the vote is refused.

**Test.** `test_a_test_run_finds_one_job_although_the_orders_differ`.
