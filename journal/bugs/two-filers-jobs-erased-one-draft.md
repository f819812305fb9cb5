# A filer's job whose book counted exited 2 beside another

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two jobs heard of the result together, and one found a draft gone that it was about to erase.
- **Cause.** A missing draft was an error.
- **Fix.** It is none, and a filing that fails looks whether another has got the proof meanwhile.
- **Tests.** `test_two_jobs_that_hear_of_the_result_together_both_end_rightly`.
- **Cost.** None.
