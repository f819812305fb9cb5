# The metrics gave a private output to a token without rights

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With `private output margin.alert[bank]`, `/metrics` had `tidewater_last_result_alerts{output="margin.alert"}` with the bank's own value. Any token may read the metrics.
- **Cause.** A result's summary counts every column named `alert`, in private tables too, and the metrics repeated all the counts.
- **Fix.** The metrics take only the alerts of tables that the summary lists as public. The filter is applied on reading, so it covers summaries that are already stored. The status has no other field from a summary but whether the bank counted.
- **Test.** `the_metrics_count_no_alert_of_a_private_table`.
- **Cost.** A monitor cannot alert on a private table. It needs a `read` token and the result's overview.
