# A report showed a limit that its program did not use

- **Found by** a model acting as a tester.
- **How it showed.** A raised threshold of another name made a breach `cured`.
- **Cause.** Nothing looked at the right side of an alert.
- **Fix.** A row has a limit only if the alert is compared with that. Otherwise it is `cured` only under the same job.
- **Test.** `test_a_raised_threshold_of_another_name_cures_nothing`.
- **Cost.** A row's `limit` may be null. A comparison that is made again has no changes if the night before has been discarded.
