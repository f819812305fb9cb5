# An alert of 2 was no breach

- **Found by** a model acting as a tester.
- **How it showed.** An adapted program graded its alerts, and a worse breach was `cured`.
- **Cause.** The report looked for 1.
- **Fix.** Any value but 0 is raised. The upgrade drops the saved comparisons, which are made again.
- **Test.** `test_an_alert_of_2_is_not_cured`.
