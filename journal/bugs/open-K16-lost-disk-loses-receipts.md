# A lost disk lost the bank's receipts, the proofs of its books and its positions in past reports

> [Sealed records](../sealed-records.md) have replaced the copies of receipts and the table of versions.

**Partly open.** The receipts come back. The proofs and the positions cannot, and `test_the_proof_of_a_book_outlasts_a_lost_disk` and `test_own_positions_outlast_a_lost_disk` are expected to fail.

**Found by** a model that read the documents, which named it as a limit.

**How it showed.** After a lost disk, `receipt` said that a book counts whose receipt is lost, and reports had no own positions.

**Cause.** Only the bank's node had the signatures. A peer signs a receipt only for whoever shows its version, header and label, and those were lost too.

**Fix.** The certificate already names the input, so only its version was missing. Each member now keeps the versions of every sealed night. A node that finds a result with its input and no receipt takes the version from t+1 others that agree, and adds its own signature to those of a quorum less one. The statement is the one that it had before.

**Test.** `test_receipts_outlast_lost_disks_in_turn` and `a_restored_node_does_not_vouch_for_a_book_that_was_corrected`.

**Cost.** About 35 bytes for each bank and night at every member, until the roster ends.

**What can be had back.**

| What | Can it? |
| --- | --- |
| Receipts of the roster in service | Yes, also after disks are [lost in turn](books-third-lost-disk-loses-receipts.md). |
| Receipts of earlier rosters | Yes, from [the others' copies](rosters-lost-disk-loses-old-receipts.md). |
| The receipts of drafts | They bind nobody, and are not sought. |
| Own positions | No, without giving up secrecy. |
| The proof of a book | No, likewise. |

**Why not the last two.** A node with an empty disk has only its key, so the others cannot tell it from a thief of that key. Whatever they could give back to one, the other could ask for.

- Positions are the bank's figures. Today every share of those is erased when the night ends, and a stolen key opens a past book only together with traffic that was recorded then. With copies at the others, encrypted or shared, the key alone would open every past book.
- A proof is the salt of the commitment to the figures. Every member has that commitment, so with the salt it can test guesses. For a program with one small input, or a book that is nearly known, that is the book.

Both would also be gone after the rotation that should follow a lost machine. The bank can keep both itself: `receipt --proof` and its own book, or a backup of `data/`.
