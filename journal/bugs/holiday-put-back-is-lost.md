# A holiday that was put back in an outage was lost

- **Found by** a model acting as a tester of the orders' log, on real processes.
- **How it showed.** Without a quorum, `--remove` of a date was saved. `--add` of that date then exited 0, and the date was no holiday.
- **Cause.** Clients read the order in effect, and send its list beside the new one. The node applied that empty difference to the change that was waiting.
- **Fix.** Both clients leave the dates to add out of `holidays_before`, so each is added to whatever order is newest.
- **A second fix.** `--remove` of a date whose `--add` still waited was refused as no holiday, and `show`, `list` and the status hid the change. The order that they showed approved nothing meanwhile. Every answer now has the bank's last order, marked `pending` until the log has it.
- **Wrong guesses.** A change cannot simply fail and leave nothing behind. Its vote may still be ordered, and would then [stop the old order](order-log-first-version.md).
- **Tests.** `test_a_holiday_is_put_back_while_its_removal_waits`, `test_a_holiday_is_added_even_if_the_order_that_was_read_has_it`. `test_a_holiday_is_taken_back_while_its_addition_waits`, `an_order_that_the_log_has_not_taken_is_not_confirmed`.
- **Cost.** A new field, `pending`. An order that is shown need not be in effect yet.
