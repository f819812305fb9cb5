# After a lost disk the oldest report loses its changes

- **Found by** a model acting as a tester, on real processes. **It is open**, as known issue 140.
- **How it showed.** The night before was discarded. After `recover` the report had no `previous`, no `new` or `continuing`, and no cured rows. Its breaches and unconfirmed rows were right.
- **Cause.** Only the saved report has those changes, and no record has that.
- **Suggested fix.** Note a whole `Recollection` before the discard, as the unconfirmed breaches are. That is one more record for every night, whose size must show nothing, so it was not tried.
- **Test.** `test_the_oldest_report_keeps_its_changes_after_a_lost_disk`, which is expected to fail.
