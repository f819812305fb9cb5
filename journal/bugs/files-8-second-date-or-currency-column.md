# A second column of dates or currencies defeated the comparisons

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Beside `run_date` or `base_ccy`, two days were added, yen were added to dollars, and a stale book passed as new.
- **Cause.** Dates were kept without their columns' names, and only the first currency was kept.
- **Fix.** Files are compared column by column. A book's reporting date is that of its surest column, and its currency that of the columns which are not the base. The node's note keeps its layout. Of an older note's several dates the earliest is taken.
- **Tests.** `a_second_column_hides_no_other_date_or_currency`.
- **What lost.** Refusing if any date repeats: last night's run date is often tonight's reporting date.
- **Cost.** If an older note has the base currency, and the book another, its first night after the upgrade needs `--unusual`.
