# A sound series stops at the switch, although `stage` passed

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After staging, two of four banks set their orders again with the same terms. The series then had no tables. It also did so once the night before the review had left the last 32.
- **Cause.** The proofs in `is_in_doubt` can lapse after `stage`, and the test run does not call `check_reviews`.
- **Fix.** None yet. The test run should fail on that check.
- **Tests.** None.
