# `schedule clear --revision 1` ended a later order of another prefix

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The job ran again, and exited 0.
- **Cause.** With no prefix it took the only order in force, whose revisions also start at 1.
- **Fix.** A revision with no prefix is refused once the bank has had two prefixes.
- **Tests.** `test_a_numbered_clear_that_runs_again_ends_no_other_order`.
