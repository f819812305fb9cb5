# A rolling restart dropped every copy of a dead bank's receipt

> [Sealed records](../sealed-records.md) have replaced the copies of receipts and the table of versions.

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank filed and died. The others restarted in turn before the result, the roster changed, and the bank came back with an empty disk. Its book counted, but its receipt was lost.
- **Cause.** [The copies](rosters-lost-disk-loses-old-receipts.md) were only in memory until the result was listed.
- **Fix.** A member saves each copy when it comes. It is in the archive and not on the roster's disk, as the tester had suggested, because a member may fetch the result only under a later roster. The entry goes when the result is listed, or the night ends without one.
- **Test.** `copies_of_a_dead_banks_receipt_outlast_restarts_before_the_result`.
- **Cost.** One more table, and each copy is written twice.
