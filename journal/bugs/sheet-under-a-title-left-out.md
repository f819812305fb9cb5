# A table that went on in a second sheet under a title lost those rows

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** `submit` passed, and only named the sheet as not read.
- **Cause.** Only the other sheet's first row was looked at.
- **Fix.** Every row is. A sheet that has one of the job's own tables is spared.
- **Tests.** `a_book_loses_no_sheet`.
- **Cost.** A workbook with source data or a summary by cell needs `--sheet`.
