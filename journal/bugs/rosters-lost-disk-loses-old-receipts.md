# A lost disk lost the bank's receipts of earlier rosters

> [Sealed records](../sealed-records.md) have replaced the copies of receipts and the table of versions.

- **Found by** a model that read the documents, which named it as a limit. It is what [an earlier fix](open-K16-lost-disk-loses-receipts.md) left.
- **How it showed.** After a change of roster and a lost disk, `receipt` said that the book counts and that its receipt is lost.
- **Cause.** The others gave a receipt back by signing it again, which only the night's own roster can do.
- **Fix.** Each member fetches every other's receipt as soon as the ledger accepts the input, and archives the copies with the result. It fetches those that it lacks again after each start, so disks that are lost in turn do not add up.
  A bank that lacks a receipt of an earlier roster asks that roster's members, and takes the first copy that verifies. An upgrade hands the receipts of earlier releases in too.
- **What lost.** To fetch only at the result would miss the likeliest case: a bank whose disk dies in the night. A new roster could sign the old statement, but that names the bank by its old place, and would be another receipt.
  Holders check nothing, as that would take 6,600 signatures a night among 100 banks, and only the owner is harmed by a bad copy.
- **Tests.** The three in `receipts_kept.rs`, and on real processes `test_a_receipt_outlasts_a_change_of_roster_and_a_lost_disk`, which was expected to fail.
- **Cost.** By arithmetic, about 450 kB of disk and of traffic for each member and night among 100 banks, until the result is discarded. A start looks over every result once.
- **Limits.** At first a copy was in memory until the result, which was [a bug of its own](receipts-x3-3-restarts-dropped-the-copies.md). Copies go with a discarded result, and newcomers get none.
