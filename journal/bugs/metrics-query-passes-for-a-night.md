# A query raised a false alert, and ended a true one

- **Found by** a model acting as a tester.
- **How it showed.** `TidewaterBookMissing` fired at every bank, and `TidewaterNotCounted` stopped.
- **Cause.** The metrics took a query for a night with books.
- **Fix.** A query that the bank has approved has no `session_own_filed`. The last result's gauges pass over queries.
- **Test.** `test_a_query_raises_no_alert_and_ends_none`.
