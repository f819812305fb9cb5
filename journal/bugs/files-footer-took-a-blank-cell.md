# `--footer skip` dropped a last row with a blank cell

- **Found by** a model acting as a tester, on real processes. It was known issue 117.
- **How it showed.** `,T3,900` below the other trades was passed over, and the book was filed without it.
- **Cause.** Any line with no label passed for a total.
- **Fix.** A footer's line with an amount and any other field must say `Total`, or have no id and the sum of the rows: of all, of those that the filters keep, or of those with their sides. A stated net settles it.
- **A second tester** showed that an entity's code or a date passed for an id, and that `Total gross` was refused. An id is now one that differs from a row's only after the same letters. The gross counts as a sum, and so does the count beside the word `Total`.
- **What stays.** A line with nothing but an amount is the same as a gross, a count or a hash total, which are what the option is for. Only control totals tell those apart.
- **Cost.** Totals by currency below the table now need `Total` or `--expect-net`.
- **Tests.** `a_last_row_with_a_blank_cell_is_no_footer` and `a_footers_sum_may_be_with_or_without_sides_and_filters`.
