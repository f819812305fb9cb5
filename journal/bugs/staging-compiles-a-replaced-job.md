# After a change of members no bank could stage, because of a table that all had replaced

**Found by** a model acting as a tester, on real processes. `upgrade stage` exited 6, and asked for a table along `bank` that each bank had just given.

**Cause.** The probe and the test run preferred the job of a series' last result to that of its order. So an order that had changed since was never tried, either.

**Fix.** They take the order's job. A publisher's tables are not in the order, so its series takes the last result among today's members.

**Test.** `test_the_order_that_stands_is_checked_and_not_the_job_of_its_last_night`.

**Cost.** None.
