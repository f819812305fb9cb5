# The log's list of orders stopped good orders, and let an outdated one act

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester of [that fix](restored-order-heeds-an-old-catalogue.md), on real processes.
- **How it showed.** A `schedule holidays` that failed in an outage stopped the order, and each repeat was refused. One start on an empty `data/` struck the bank's newest order from the log. An outdated order with no last night "fell back" on its own old job. Adding a holiday made a follower's outdated order current. The first three ended in a night on an old limit.
- **Cause.** The vote went out before anything was on the disk, so it could win with no order behind it. The list had no prefixes, so the node could express a `clear` only by dropping whatever its disk lacked. And an outdated order was still allowed some of its work.
- **Fix.** A change is saved first, with a random tag and the tags that it may replace. The node asks the log until it is listed, across restarts, and then puts it into effect. A backup's unfinished change meets a tag that it does not know, and is dropped. The list maps prefixes to tags, and a `clear` is a word like any other, so only the bank's commands change it. An outdated order does nothing, as with an empty disk. A change of holidays is refused for it, and a follower that gives no job takes last night's.
- **What is left.** The list has room for eight prefixes. Past that it forgets those that the disk has no order for, and a backup's order for one of those must be set again.
- **Tests.** `an_outdated_order_does_not_fall_back_on_its_own_job`, `a_change_of_holidays_that_fails_in_an_outage_stops_no_order`, `a_backups_unfinished_change_does_not_replace_a_later_order`.
- **Cost.** Two more tables. A restored bank whose order is outdated joins no night until it is set again.
