# A catalogue's further sheet was left out if its labels were dates

- **Found by** the model whose [exception for a log of changes](files-catalogue-with-a-log-was-refused.md) caused it.
- **How it showed.** A second sheet with the row `2030-01-31,zenith,5` was passed over in silence.
- **Cause.** Any row with a date counted as a log's.
- **Fix.** Rows no longer decide. A sheet is a log only if its own header names a column of dates and shares no name with the table's, which has none.
- **Tests.** `a_catalogue_may_have_a_log_but_no_further_rows`.
- **Cost.** A log under a title, or without a header, must be hidden, or the catalogue's sheet named.
