# Python dropped a currency that came with no job

**Found by** a model acting as a tester, on real processes.

**How it showed.** `set_schedule(currency="EUR")` succeeded, and the terms stayed in dollars.

**Cause.** It lacked the command's check of the summary.

**Fix.** It has that check.

**Test.** `test_python_refuses_a_new_currency_that_comes_with_no_job`.
