# A layout of 0.4.0 refused its export on days 1 to 12 after the switch

- **Found by** a tester (a model), on real processes.
- **How it showed.** It took 13/02/2030 and refused 01/02/2030, perhaps weeks after the upgrade.
- **Cause.** [An earlier fix](files-date-in-either-order.md) needs the order stated. Version 0.4.0 refuses that line, so no bank could prepare, and it shows the new binary's words only if its check fails.
- **Fix.** Version 0.4.1 reads files as this release does, so the line can be added when the package is installed, and the switch changes no answer. `upgrade stage` names the series whose layouts may need it.
- **Test.** `test_a_layout_without_an_order_of_dates_is_named_and_mended_before_the_switch`.
- **What stays.** The line is still needed, as the file equals a month-old export in the other order. A node sees no job's options and no filer's layout: the upgrade notes and the error give those the step.
