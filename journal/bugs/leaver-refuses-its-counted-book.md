# A restored leaver refused the repeat of its counted book

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `submit` exited 4 after a lost disk and `recover`.
- **Cause.** The comparison named the book by an entry that only the lost disk had.
- **Fix.** It says only whether the figures are the same, and the receipt names the book.
- **Tests.** `test_a_leaver_repeats_its_counted_book_after_a_lost_disk`.
