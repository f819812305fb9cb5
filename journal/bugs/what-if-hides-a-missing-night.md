# A what-if session hid that the order's night had no result

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `n-DATE-whatif` got a result, and `n-DATE` then passed its cut-off without one. The status and the metric said nothing.
- **Cause.** Any name with the prefix and a date counted as the order's last result, so that a rerun would end the alert.
- **Fix.** Only a night counts. A session that is named after a night ends its notice only if that night was interrupted, or had ended before the session was sealed.
- **Tests.** `a_what_if_session_does_not_hide_that_its_night_has_no_result`, `a_node_that_was_down_knows_whether_a_result_came_before_a_cancellation_or_after`.
- **Cost.** A night that is still open stays overdue after a rerun, until it is cancelled.
