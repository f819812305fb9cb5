# A filer's job waited for ever once its day had left the bulletins

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A job began on Friday, and its key was registered on Monday. It never ended.
- **Cause.** A bulletin has three days, and a start in none of them passed for too few members agreeing.
- **Fix.** The job exits 4 if more than t bulletins begin after its start.
- **Tests.** `test_a_filers_clock_that_was_wrong_at_the_start_names_no_night`, with the clock three days behind.
- **Cost.** None.
