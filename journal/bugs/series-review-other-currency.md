# A review called limits in another currency reviewed

**Found by** a tester (a model), on real processes.

**How it showed.** After a change to yen, `schedule review` said only that the dollar limits were the same as the reviewed ones.

**Cause.** It compared with tables that had not come across.

**Fix.** It compares only with tables in force.

**Test.** `test_a_review_compares_nothing_with_limits_in_another_currency`.
