# A restored order still brought an old limit back, in three ways

- **Found by** models acting as testers of [the first fix](restored-order-brings-old-limits-back.md), on real processes.
- **How it showed.** The followed bank was restored, its order proposed an old limit, and a breach was certified as none. That took a limit that had been raised for a night and put back, or the backup of the upgrade, or a new catalogue that had not run yet.
- **Cause.** The node guessed from the nights' tables whether its order was the bank's newest. The nights do not hold that fact: an order that never ran leaves no trace in them.
- **Fix.** The fact is now in the log. A bank's *edition* has the tag of its newest word on each prefix. An order takes effect only once the ledger lists it, and one that is not listed approves nothing. Editions are numbered without gaps, so a late vote replaces nothing that its author had not seen. A roster's transfer carries them, so they cross changes that the bank misses. The orders of an earlier release are listed at the first start, and only if the bank has no edition. The table of heeded jobs, and the wait for missed results, are gone.
- **Wrong guesses.** Carrying the edition on the bank's own disk, as approvals are carried, would stop the order of every bank that is down at a change of roster. Confirming an order before the log has it confirms one whose loss nothing would show.
- **What failed.** The first version had [four bugs of its own](order-log-first-version.md).
- **What is left.** Earlier releases logged nothing. A backup that is restored before the bank's node has ever run this release [shows only by the nights](open-order-restored-before-the-upgrade.md). `schedule clear` works without a quorum, so its word can be lost with the disk.
- **Tests.** `orders_restored.rs`: the tests from `an_order_from_before_the_catalogue_changed_waits_to_be_set_again` to `an_order_that_the_log_has_not_taken_is_not_confirmed`. On real processes, `test_an_order_from_before_the_upgrade_does_not_bring_back_an_old_limit`.
- **Cost.** A new vote, and a new field in the ledger and the transfer. `schedule set` needs a quorum and takes a trip through the log. It is refused between the choice of a successor and the switch. An order that is the bank's newest now proposes its catalogue even if the others ran another while the bank was down, as in 0.2.0.
