# The summary said "0 raised" for an alert that was 1.00, or a count

- **Found by** a model acting as a tester.
- **How it showed.** An output named `alert` with the value 4, or 1.00, was not counted in the summary or the metric. The tables were right.
- **Cause.** Only the whole number 1 counted as raised.
- **Fix.** Every value but zero does. An upgrade makes the stored summaries anew.
- **Tests.** `an_alert_of_any_type_is_raised_unless_it_is_zero`.
- **Cost.** None.
