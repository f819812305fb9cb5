# A layout of 0.4.0 refuses its export on days 1 to 12 after the switch

- **Found by** a tester (a model).
- **How it showed.** It took 13/02/2030 and refused 01/02/2030, perhaps weeks after the upgrade.
- **Cause.** [An earlier fix](files-date-in-either-order.md) needs the order stated. 0.4.0 refuses that line and keeps no comments, so no bank can prepare.
- **Fix.** None yet. To go on without the order lost: the file equals a month-old export in the other order. `upgrade stage` cannot warn, since 0.4.0 shows the new binary's words only if it fails. To fail until the order is hidden in an `ignore` line lost too: it would burden every bank whose dates need no order.
- **Tests.** `test_a_layout_without_an_order_of_dates_is_named_before_the_switch` is expected to fail.
