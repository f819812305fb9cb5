# The workbook's writer checked neither a sheet's name nor a text's length

- **Found by** a model that reviewed release 7.
- **How it showed.** It was found by reading. A spreadsheet calls such a workbook damaged.
- **Cause.** The library that the writer replaced had those checks.
- **Fix.** Signs that a name may not have are replaced, and a text is cut at 32,767 units and ends in an ellipsis. A tester has since opened reports in LibreOffice. Excel has not been tried.
- **Tests.** `names_and_texts_stay_within_what_a_spreadsheet_opens`.
- **Cost.** None.
