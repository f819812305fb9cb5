# After a restore, a new breach was called `continuing`

- **Found by** a model acting as tester.
- **How it showed.** Until `recover`, a breach that was cured last night and was back had that mark, with no warning (row 83).
- **Cause.** Last night's lost notes passed for rows that were set aside.
- **Fix.** Only a note of such rows makes a breach `continuing`. Without the notes it stays `new`, as the results say, and the report has `damaged-notes`.
- **Test.** `test_a_new_breach_is_not_continuing_after_a_restore`.
