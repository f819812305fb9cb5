# A bank that was restored onto a small disk erased its copies at every holder

- **Found by** a model acting as tester, by reading.
- **How it showed.** After the restore and a rotation, no member had that bank's copy of an old result.
- **Cause.** The bank took a copy that found no room on its own disk for one that it had never made. So it made one with only the certificate, which replaced the whole one. Its floor dropped any other.
- **Fix.** The store keeps the head of such a copy, so no smaller one replaces it. Copies have a floor of their own, which waits for the room. One floor that waits would let the thief of a retired key keep all its powers, by offering a copy that is too long. To take a bank's own copies past the cap would let that thief fill its disk.
- **Test.** `a_bank_that_is_restored_onto_a_small_disk_leaves_its_copies_with_their_holders`.
- **Cost.** Until the bank has the room, its retired key can still add copies. Each of those is checked by whoever opens it.
