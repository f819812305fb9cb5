# A book with `is_long` false in every row was added up as long

- **Found by** a model that wrote tests for the known issues.
- **How it showed.** Two rows of 900 and 50, both with `is_long` false, gave a net of 950.00.
- **Cause.** A column with one value was a side only if it flagged shorts, and only in four spellings of yes.
- **Fix.** A flag's value is read as yes or no, and the rows are shorts whenever that and the column's name say so.
- **Tests.** `a_flag_that_says_short_in_every_row_is_a_side`.
- **Cost.** Such a book needs `--negate is_long=False`.
