# A clock that was ahead for a while failed the upgrade for everybody

- **Found by** a tester (a model), on real processes.
- **How it showed.** That node made its test run alone, and its finding was final. With up to nine banks, all must pass by default.
- **Cause.** A node began the run by its own clock.
- **Fix.** It begins by a time on which t+1 clocks agree.
- **Test.** `test_a_clock_that_is_ahead_begins_no_test_run`.
- **Cost.** None.
