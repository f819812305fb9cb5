# A grouped workbook took quadratic time

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** 200,000 rows with a heading above every ten took 67 s.
- **Cause.** Each heading might start the notices, and the cursor that looked counted all the lines above.
- **Fix.** It is given the current row's number.
- **Tests.** `headings_take_no_longer_below_many_rows`.
- **Cost.** None.
