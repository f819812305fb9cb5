# A lost disk lost the bank's receipts, and its positions in past reports

**Partly open.** The README lists what is left, and `test_a_receipt_outlasts_a_change_of_roster_and_a_lost_disk` is expected to fail.

**Found by** a model that read the documents, which named it as a limit.

**How it showed.** After a lost disk, `receipt` said that a book counts whose receipt is lost, and reports had no own positions.

**Cause.** Only the bank's node had the signatures. A peer signs a receipt only for whoever shows its version, header and label, and those were lost too.

**Fix.** The certificate already names the input, so only its version was missing. Each member now keeps the versions of every sealed night. A node that finds a result with its input and no receipt takes the version from t+1 others that agree, and adds its own signature to those of a quorum less one. The statement is the one that it had before.

**Test.** `test_receipts_outlast_lost_disks_in_turn` and `a_restored_node_does_not_vouch_for_a_book_that_was_corrected`.

**Cost.** About 35 bytes for each bank and night at every member, until the roster ends.

**What stays lost.**

- The receipts of earlier rosters. Their members may have left or erased their keys, so nobody can sign for them. The certificate, which the node does get back, names the same input under a quorum's signatures. Members could instead store each other's whole receipts, at about 400 kB a night among 100 banks. That was not built.
- A receipt whose version too few of the others know, as more than t lacked it at once. Disks that are [lost in turn](books-third-lost-disk-loses-receipts.md) do not add up.
- The receipts of drafts, which bind nobody, and the salt for `receipt --proof`.
- Own positions. They are the bank's figures, and the others erase their shares of those when the night ends. To keep them anywhere else would let a stolen key open every past book.
