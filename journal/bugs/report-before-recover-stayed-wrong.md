# A report that was read before `recover` stayed wrong

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It said that there was no earlier night, also once `recover` had brought that back.
- **Cause.** The comparison was saved while an earlier roster's results were known to be missing.
- **Fix.** Meanwhile a report is not saved if its night before may be among those.
- **Test.** `test_a_report_that_is_read_before_recover_is_made_again`.
