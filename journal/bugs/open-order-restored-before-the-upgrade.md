# An order that was restored before the upgrade passed for the bank's newest

> Outdated by [decisions](../decisions.md).

Open only if the order was set, replaced, restored and upgraded with no night in between.

- **Found by** a model that [put the orders in the log](restored-order-heeds-an-old-catalogue.md), by reading.
- **How it showed.** Under 0.2.0 a bank cut a limit, ran a night, and restored an older backup. After the upgrade its order proposed the old limit.
- **Cause.** Earlier releases logged no orders, so the first start listed whatever was on the disk.
- **Fix.** Once the node has the results that it missed, it compares each such order that follows nobody with last night. If that night was due after the order was set and ran on other tables [or another program](restored-order-brings-back-its-level.md), the order approves nothing and cannot be amended until it is set again. An order that passes is not compared again. One that has last night's tables proposes only what the night would fall back on without it.
- **A second fix.** A night whose result every member had discarded was passed over, so the order passed. A disk that saw that night has saved its tables. So an order now waits too if a later night than those is known only by its certificate. See `an_order_from_before_the_upgrade_waits_if_a_later_nights_result_is_discarded`. It also stops a sound order on a node that missed such a night, or whose release saved no last night.
- **Why the rest is open.** If no night has run since the backup's order was set, every disk is the same as if the bank had never replaced it. So a rule must stop both or neither. Stopping a followed bank's new catalogue makes the night fall back on the old limits, after plain use and no fault. Stopping every order at the upgrade breaks the promise that it keeps them. The manual has a bank set its orders again after any restore.
- **Tests.** `an_order_from_before_the_upgrade_waits_if_a_later_night_ran_on_other_tables`, `an_order_from_before_the_upgrade_goes_on_for_good_if_last_night_ran_on_its_tables`, and with 0.2.0 itself `test_an_order_that_is_restored_before_the_upgrade_does_not_bring_back_an_old_limit`. `test_an_order_that_is_set_replaced_restored_and_upgraded_between_two_nights_waits` is expected to fail.
- **Cost.** An order must also be set again if the last night before the upgrade fell back, or ran on other tables by hand. Until the node has caught up, an order from before the upgrade approves nothing.
