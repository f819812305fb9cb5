# A lost disk and a change of roster let a draft's retry undo its correction

**Found by** a model acting as a tester of this round's fixes, on real processes. These were two finds.

**How it showed.** Before the night opened, a bank lost its disk, and either rotated its key or missed another's rotation. The draft's job ran again, and its book counted.

**Cause.** The log kept keys hashed under the bank's present secret, and only until its roster ended or the bank withdrew its approval. Worse, a node that had lost keys did not know it, and took each unknown key for a new one. The same went for the keys past the log's 128.

**Fix.** The transfer carries each bank's trails, and the ledger keeps one for as long as the bank's word on that name. A key that is read back keeps the secret that hashed it. A trail says which secret it is under and whether it lacks keys, and has a random stamp by which a disk knows its own.
A node that finds keys that it cannot read refuses every unknown key but those that the clients make up for one run. The trail also has the time of the last word, as a request that was older than a lost disk's last book could replace it.

**Test.** The four tests of keys in `tests/processes/test_retries.py`, `many_repeats_push_no_submission_out_of_the_log`, `a_request_that_is_older_than_a_lost_disks_last_book_does_not_replace_it` and `a_trail_that_does_not_fit_a_transfer_says_that_it_lacks_keys`.

**Tried and dropped.** Hashes without a secret would outlast any rotation, but a key may be a hash of the book. Sealing the old secret under the new one in the log fails when the key is lost, so the refusal is needed either way. A bare mark "has filed" in the transfer is smaller, but then the final book's job is refused as well.

**Costs and misses.** A transfer grows by up to 128 kB, and shows how often a bank filed for the nights that it passes on. After a lost disk and a new key of its own, a bank may have to submit without a key.
A key that never reached the log is still lost with the disk, as nothing is left of it anywhere. The ledger forgets the trail of a withdrawn approval after 32 more withdrawals.
