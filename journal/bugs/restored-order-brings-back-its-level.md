# An order that was restored before the upgrade brought back its old level of disclosure

- **Found by** a model acting as a tester.
- **How it showed.** Under 0.2.0 a bank moved its order from `cells` to `alerts`, ran a night, and restored an older backup. After the upgrade the order approved `cells`.
- **Cause.** [The check of such orders](open-order-restored-before-the-upgrade.md) compared only tables. Its last night had the order's own program put in, and nights of other programs were passed over.
- **Fix.** It also compares the order's program with the one that last night really ran, both in today's text.
- **What is left.** Only a running night or a result shows the program. If `keep_results` has discarded last night's, only the tables are compared.
- **Test.** `an_order_from_before_the_upgrade_waits_if_a_later_night_ran_at_another_level`.
- **Cost.** An order must also be set again if the last night before the upgrade ran another level or program by hand.
