# A quote that was not closed was taken at the end of a file

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** An export cut within `"1,234,567.00"` counted as 1,234.00.
- **Cause.** Quotes were checked only in fields that span lines.
- **Fix.** The last row is read again with a line end after it. If that changes it, its quote is open.
- **Tests.** `a_file_that_ends_within_quotes_is_cut_short`.
- **Cost.** None. A cut outside quotes still shows only in the control totals.
