# An order that kept its job lost `--cold`

**Found by** a model acting as a tester, on real processes.

**How it showed.** Two banks gave a new layout, and so left the standing terms. No night opened.

**Cause.** `cold` was kept only for a newcomer.

**Fix.** It is kept with the job.

**Test.** `test_an_order_that_keeps_its_job_stays_cold`.
