# After a restore, a book that was never withdrawn was read with tomorrow's layout

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A backup had a waiting book. The bank approved the night by hand, set a new layout and was restored. The same job then had a short certified as a long.
- **Cause.** The restored node marked the book as withdrawn, to be safe, and that passed for the bank's wish to have it read anew.
- **Fix.** A book's state no longer chooses a layout. Two layouts that differ give exit 2. See [the rule](../meant-layouts.md).
- **Tests.** `test_a_book_that_only_a_backup_calls_withdrawn_gets_no_newer_layout`.
- **Cost.** That job must give `--layout`.
