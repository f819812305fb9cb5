# A file that was cut after a row without a label passed `total-lines`

- **Found by** a model acting as a tester, as a lead.
- **How it showed.** That row was counted as the line of totals, and dropped.
- **Cause.** A line with nothing but an amount was never compared with the rows.
- **Fix.** Where a layout counts one such line, it must have the rows' net, gross or count.
- **Tests.** `a_last_row_without_its_label_is_not_taken_for_the_total_line`.
- **Cost.** A total without a label that is no sum, as of risk, needs its label or control totals.
