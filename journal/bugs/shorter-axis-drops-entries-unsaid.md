# A query with a shorter axis left entries out, and did not say so

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A night kept 137 entries, and a query with `axis i = 100` certified the sum of the first 100.
- **Cause.** The summary compared only axes that have labels.
- **Fix.** It warns of each axis that is read at another length.
- **Tests.** `test_approvers_are_warned_of_an_axis_of_another_length`.
