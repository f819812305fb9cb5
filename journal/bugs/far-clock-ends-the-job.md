# A clock that was over a week ahead made the daily job exit 4 before its night opened

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The node named the right night, and then said that the bank had approved no such session.
- **Cause.** It went by its own clock on whether its order would still approve that night.
- **Fix.** It goes by the time on which t+1 clocks agree.
- **Test.** `test_a_clock_that_is_weeks_ahead_ends_no_job_before_its_night`.
