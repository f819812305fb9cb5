# Before the switch, a filer's job exited 4 for a night that was open

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The members still ran release 6.
- **Cause.** Their listeners have no bulletins, and that answer passed for a refusal.
- **Fix.** The job exits 7, and names `filer submit`.
- **Tests.** `test_before_the_switch_the_job_says_that_the_members_are_behind`.
- **Cost.** None.
