# A new note replaced those that the disk had only failed to read

- **Found by** a model acting as tester, by reading.
- **How it showed.** After a read error and a late book, the report lacked its `set-aside` warning until `recover`, and still said `damaged-notes` after a restart.
- **Cause.** A night's notes were one value, which was written again from what could be read.
- **Fix.** Each note has a key of its own, and so has each mark of damage. The upgrade splits the old values.
- **Tests.** `test_a_new_note_replaces_none_that_could_not_be_read` and `test_the_last_releases_notes_come_through_whole`. No release before 5 had notes.
