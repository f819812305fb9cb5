# After a lost disk a report named the wrong late revision

- **Found by** a tester (a model), on real processes.
- **How it showed.** Five books came late. After `recover`, the warning named the third.
- **Cause.** A later refusal took the serial of the third note, whose record is never made again.
- **Fix.** It gets a new serial, and the record that it replaces is blanked. A floor clears those blanks away.
- **Test.** `test_the_last_refused_revision_outlasts_a_lost_disk`.
