# A filer that awaited its review exited 1 although its book counted

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The publisher had added the filer, and the series gives filers a report.
- **Cause.** The job asked for a report that the terms do not give such a filer.
- **Fix.** It reads that from the signed terms, says so, and exits 0.
- **Tests.** `test_a_filer_that_awaits_its_review_is_told_that_its_book_counted`.
- **Cost.** None.
