# A `schedule clear` was forgotten before the log had it

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester of the orders' log, on real processes.
- **How it showed.** A bank set an order in an outage, cleared it, and set it again. It was told that the order was saved, and then had none. And a restore revived an order that had been cleared just after an upgrade, on an old disk, or on an empty one.
- **Cause.** A `clear` counted as done if the log had no word on the prefix, although an earlier vote was on its way, or an old release's backup had the order. On an old disk it passed for a backup's change, and on an empty one it was not saved.
- **Fix.** A `clear` stays on the disk until the log lists its own tag, whatever the log has meanwhile. It is saved also where only the log may know the prefix.
- **A second fix.** An empty disk cannot tell which order a `clear` without a prefix means, and it confirmed that there was none. One bit of a tag now says whether the word ends an order. Such a `clear` is refused while the log lists an order that the disk lacks, or while the node cannot know. With its prefix, a lost order is cleared beside other orders too.
- **Wrong guesses.** Striking every word would end orders that the bank never meant. One fixed tag for every `clear` would let a backup's unfinished change pass for the newest after a second `clear`.
- **Tests.** `an_order_that_is_set_cleared_and_set_again_in_an_outage_takes_effect`, `an_order_that_is_cleared_on_an_old_disk_stays_so`, `an_order_that_is_cleared_on_an_empty_disk_stays_so`. `an_order_that_is_cleared_on_an_empty_disk_without_its_prefix_is_not_said_to_be_gone`.
- **Cost.** A backup that holds an unfinished `clear` strikes a later order from the log. A newer backup's order must then be set again. Peers can see that a bank has cleared an order. A `clear` without a prefix, on a disk with no order, needs the node to have caught up.
