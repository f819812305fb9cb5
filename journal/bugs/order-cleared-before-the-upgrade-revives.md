# A restore after the upgrade revived an order that the bank had cleared before it

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Under 0.2.0 a bank was backed up and cleared its only order. It upgraded, ran a night, and was restored. The order approved the next night.
- **Cause.** A bank with no orders logged no list, so any later disk's orders passed for the newest.
- **Fix.** Every node now logs its list when it starts, as that also carries a stamp of its disk. That change was made for the books, and this needed no other.
- **Test.** `test_an_order_that_was_cleared_before_the_upgrade_stays_so`, which needs 0.2.0.
- **Cost.** A bank that first starts this release on an empty disk, and then restores an earlier release's backup, must set its orders again.
