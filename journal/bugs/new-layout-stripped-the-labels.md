# After a change of layout, the daily job saved its hits without their keys and exited 0

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The order got tomorrow's layout while the job waited for the result.
- **Cause.** The book that labels a result was read with the present layout, and every refusal passed for a later revision's.
- **Fix.** It is read with the layout in the record of the book that counted. A job whose own book counted and gives no labels exits 1.
- **Tests.** `test_a_table_is_labelled_with_the_layout_that_read_its_book`.
- **Cost.** None.
