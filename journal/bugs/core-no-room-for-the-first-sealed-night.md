# A node with memory for one night never worked for a sealed night that its bank had not approved

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** One of four nodes held the stock of an open night. The others opened a second one, and one of them died. That night sealed and stood still, and every later result would have waited behind it.
- **Cause.** The fix for [sessions that together fill the disk](operator-K25-sessions-together-fill-the-disk.md) let the first sealed session pass the node's limits only if the bank had approved it. An approval keeps disk for a session, but says nothing about memory beside others. The open night never gave way.
- **Fix.** In `Room::share`, the first sealed session gets room whenever its disk is there, approved or not. A node that cannot afford it alone still does no work for it.
- **Test.** `the_first_sealed_night_gets_memory_without_the_banks_approval`.
- **Considered and dropped.** Passing the disk's limit too. A quorum could then fill the disk of a node that had refused the session, even if it did not need that node, which would stop at every start. `an_unapproved_night_does_not_overfill_a_disk_and_runs_once_some_is_freed` holds that line.
- **Cost.** An unapproved session too may now pass the memory's estimate, beside stock that is being made for a later one.
- **Left.** If the disk cannot hold both, the unapproved night still waits, until the operator frees some or the open night ends. To mend that, the open night must give its stock up. Today only the ledger can drop stock, when it parks a session, so that needs a new rule. It was not tried. `the_first_sealed_night_gets_disk_without_the_banks_approval` shows it, and is expected to fail.
