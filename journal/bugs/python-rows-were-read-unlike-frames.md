# Python's rows were read unlike the same frame

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Text `1,500` from a file of semicolons was filed as 1500.00. `1000000.1 - 1000000` was floored to 0.09.
- **Cause.** Rows travel as CSV. The node took the client's own commas for evidence of the decimal mark, and its floats for text.
- **Fix.** The client writes semicolons, and marks a float that may have dust. A number that a comma split before the caller parsed the file is two sound values, so the manual's example now gives the file itself.
- **Tests.** `test_rows_of_text_show_no_decimal_mark_by_their_separator` and `test_a_float_in_a_row_loses_its_dust`.
