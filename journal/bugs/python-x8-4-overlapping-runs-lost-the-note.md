# Python refused one of two overlapping runs of a keyed job

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** 3 of 200 calls raised an error that blamed the state folder.
- **Cause.** A run saved its note of the first try and read it back. The other run had its answer and removed the note in between.
- **Fix.** The note is read first, and not read back.
- **Tests.** `test_a_note_that_another_run_removes_at_once_stops_no_book`.
- **Cost.** None.
