# A night that was over a week late vanished at the switch

- **Found by** a model acting as tester, on real processes.
- **How it showed.** It was in no `status` after the switch from 0.4.0. After the next change of roster it opened on release 5's job.
- **Cause.** The node left it to the order [to build again](series-switch-keeps-a-due-nights-tables.md), and orders gave up any unopened night after seven days.
- **Fix.** An order attends to a publisher's night of any age that its bank and a quorum approve.
- **Test.** `test_a_night_that_is_over_a_week_late_is_built_again`.
