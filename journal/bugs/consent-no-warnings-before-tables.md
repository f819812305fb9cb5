# A series that was set before its first publication had no warning

**Found by** a model acting as a tester, on real processes.

**How it showed.** Neither the order nor the review warned of `max(amount, bank)`.

**Cause.** Both compiled the program, and dropped its warnings.

**Fix.** The preview has the lines on outputs and the warnings, from made-up tables or else from the text alone. A review has those of its tables.

**Test.** `test_a_series_has_its_warnings_before_its_tables_and_in_its_review`.

**Cost.** None.
