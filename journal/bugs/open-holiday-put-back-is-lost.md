# A holiday that was put back in an outage was lost

Fixed for `--add`. Open for `--remove`, which is refused.

- **Found by** a model acting as a tester of the orders' log, on real processes.
- **How it showed.** Without a quorum, `--remove` of a date was saved. `--add` of that date then exited 0, and the date was no holiday.
- **Cause.** Clients read the order in effect, and send its list beside the new one. The node applied that empty difference to the change that was waiting.
- **Fix.** Both clients leave the dates to add out of `holidays_before`, so each is added to whatever order is newest.
- **What is left.** `--remove` of a date whose `--add` still waits is refused as no holiday, and the date then becomes one. Without that check a mistyped date would pass. The API would have to show a waiting change, for which there was no time.
- **Tests.** `test_a_holiday_is_put_back_while_its_removal_waits`, `test_a_holiday_is_added_even_if_the_order_that_was_read_has_it`. `test_a_holiday_is_taken_back_while_its_addition_waits` is expected to fail.
- **Cost.** None.
