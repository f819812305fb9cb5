# A restored order brought old limits back

> Outdated by [decisions](../decisions.md).

This fix has been [replaced](restored-order-heeds-an-old-catalogue.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The followed bank was restored from a backup that was older than a cut in a limit. Its order proposed the old catalogue as soon as the node was active, the followers took it, and a breach was certified as none.
- **Cause.** An order that follows nobody offered its job however old it was, and before the node had fetched the nights that it had missed.
- **Fix.** The node notes which jobs were in use when an order was set, and which the bank approves by hand. If last night ran on any other job than those and its own, the order is older than the consortium's tables. It then proposes nothing, as with an empty disk, and its status asks for it to be set again. It still joins others, and falls back from halfway. A node also waits for missed results before it proposes, at most until halfway.
- **Wrong guesses.** "The order is older than last night and differs from it" also holds for a new catalogue whose bank was down for a night, and after a single night that was approved by hand. Both must go on. Comparing times fails too: a night without a timed cut-off has no time that a restored node can know.
- **What failed.** The first version noted only nights that had opened. It held back an order that was set while a night which the bank had approved was still waiting for its quorum.
- **What is left.** If the lost order's catalogue had not run on any night yet, nothing shows that the backup's is old. It proposes last night's tables, which is what the night falls back on with an empty disk, only sooner.
- **Tests.** `an_order_from_before_the_catalogue_changed_waits_to_be_set_again`. The three tests beside it hold the cases that must go on.
- **Cost.** A new table. A bank that was down while the others changed the catalogue without it must set its order again.
