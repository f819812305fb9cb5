# A leaver's `recover` waited for members that had left too

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With two more of its four replaced, it never ended, although the fourth had given it all its records.
- **Cause.** It waited for all but t of its old roster, and excused only those that left with it.
- **Fix.** It excuses those that the newest roster lacks.
- **Test.** The end of `test_a_report_that_is_read_before_recover_is_made_again`.
