# A further sheet was dropped if it had a column `group`, or began in column B

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** A second sheet `cell,group,Amount (USD)` was left out, and an alert was missed. So were a catalogue's further rows, one column to the right.
- **Cause.** A sheet with the columns of any public table was spared whole. A catalogue's rows were sought only in the same columns.
- **Fix.** Only the numbers in the public columns are spared. A further sheet is also tried from its own first column.
- **Tests.** `a_public_column_hides_no_sheet_of_amounts`, `a_catalogue_may_have_a_log_but_no_further_rows`.
- **Cost.** A book whose workbook also has the catalogue, with a further column of numbers, needs `--sheet`.
