# Of three disks lost in turn, the third lost its receipts for good

> [Sealed records](../sealed-records.md) have replaced the copies of receipts and the table of versions.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** Four banks finished a night. Three then lost their disks, each after the last had caught up. The third bank's `receipt` said that it was lost.

**Cause.** A member signs a lost receipt only if it knows the input's version, and it learnt versions only from the ledger's live sessions. So a restored member never had them again, nor did one that had missed the night, and the losses added up.

**Fix.** A member that has a result without its versions asks all peers, and believes t+1 that give the same list. One of those is honest. The inputs' digests come from the certificate. It asks for its own receipt only after that, so a bank that has its receipt back can sign for the next. While it is asking, it lets requests for its signature wait.

**Test.** `test_receipts_outlast_lost_disks_in_turn` now loses all four disks, and fails without the fix. `liars_can_neither_plant_a_version_nor_end_the_search` checks the count. No test has a lying process answer this request.

**Cost.** A new request. For each result that a member did not see sealed, every peer sends it about two bytes a bank.
