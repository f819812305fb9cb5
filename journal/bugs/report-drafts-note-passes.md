# A draft's note in a backup passed for the counted book's

**Found by** a tester (a model), on real processes.

**How it showed.** After a restore, a breach whose row was set aside was `cured`, with no warning.

**Cause.** Notes were compared by revision, and a book for other terms may have the same.

**Fix.** The counted book's id needs its own note.

**Test.** `test_a_drafts_note_in_a_backup_is_not_the_counted_books`.
