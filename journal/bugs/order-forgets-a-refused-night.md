# An order forgot a night that its node had refused for want of disk

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The disks held one night, and a quorum extended that past the order's next cut-off. The next night never opened, although the disks were then empty, and its jobs waited until their timeouts.
- **Cause.** Every node refused its order's approval while the first night had the disk. Past a cut-off an order only joins another bank's approval, and there was none.
- **Fix.** An order whose approval is refused tells the ledger that the night is due, under its own digest. It then goes on trying for the seven days in which it would join, also after a restart. That holds for any refusal that may pass, such as one for memory. A series with a publisher had such a word already. A changed order owes nothing of the old one's.
- **A bug that this caused.** A second tester had the disk come free while an owed night and the next were both due. Two banks approved each, and then none had the disk for the other, for good. Two orders could always split so. An order now tries its next night first, and its approval of an earlier one that is past its cut-off with no quorum gives up the disk. That night is then owed again.
- **Dropped.** To approve in spite of the disk: the terms would pass `disk_mib`. To name the standing terms, as with a publisher: that would fix the night's tables.
- **Cost.** One more compilation every 15 s while a night is owed.
- **Tests.** `test_an_order_approves_a_night_once_the_extended_one_has_left_the_disk` and `test_orders_that_split_the_banks_disks_both_run`.
