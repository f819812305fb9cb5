# A second `approve --from` filed the draft that the bank had corrected in the first rerun

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A bank corrected 111.00 to 222.00 in a rerun, which was then cancelled. The next rerun certified 111.00. `--from` also replaced a book that the bank had filed after a plain approval.

**Cause.** The saved figures outlived every later book.

**Fix.** A book of the bank's own for the rerun erases them, and they are never filed over one.

**Test.** `an_interrupted_session_is_listed_again_once_its_rerun_is_cancelled` and `a_rerun_replaces_no_book_that_the_bank_has_filed_to_it`.
