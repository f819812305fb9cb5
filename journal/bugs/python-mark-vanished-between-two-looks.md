# Python's daily job raised `FileNotFoundError` beside another run

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Eight threads shared one folder.
- **Cause.** The job asked whether its mark existed and then read it, and another run removed it in between.
- **Fix.** It reads the mark once.
- **Tests.** `test_a_mark_that_another_run_has_just_removed_is_no_mark`.
- **Cost.** None.
