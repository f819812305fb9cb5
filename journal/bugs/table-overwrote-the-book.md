# A result's table overwrote the bank's book of the same name

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `result --book DAY/invoices.csv --out DAY` exited 0, and the book was gone.
- **Cause.** The code that fills a folder did not know which files the command had read.
- **Fix.** No command writes over or removes a book that it has read, and nor does Python.
- **Tests.** `test_no_table_takes_the_place_of_the_book`.
- **Cost.** None.
