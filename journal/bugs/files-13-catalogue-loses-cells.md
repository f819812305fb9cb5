# A catalogue or register lost rows in silence

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Rows on a second sheet, above the header or below a blank line were missing from the approved job, and a breach raised no alert.
- **Cause.** Only books had their other sheets checked. A line above the header had to have numbers wherever the first row had, even in optional columns.
- **Fix.** One check covers all of a job's tables. What may be a row follows from the declared columns, and it is refused above a header and in any sheet or file that is not read.
- **Tests.** `a_public_table_loses_no_row`, `a_register_loses_no_filer`.
- **Cost.** A workbook with a second table of the same shape needs `--sheet`. So does a list of one column beside a sheet of notes.
