# A node said `caught-up` before it had the receipts' versions back, so disks lost in turn still lost receipts

> [Sealed records](../sealed-records.md) have replaced the copies of receipts and the table of versions.

- **Found by** a model acting as a tester, on real processes. It is a gap in [an earlier fix](books-third-lost-disk-loses-receipts.md).
- **How it showed.** After 400 nights, each of four banks lost its disk as soon as the one before had caught up, on links of 150 ms. All then lacked the receipts of the 144 oldest nights.
- **Cause.** Results came 32 to a round trip, and versions 8 to two. Readiness counted only the results.
- **Fix.** Versions are sought 32 at once, and do not wait for receipts. A node lacks `results` until a quorum has answered for each that it seeks. The same mistake was in the new [copies of receipts](rosters-lost-disk-loses-old-receipts.md):
  it now also waits until all but t peers have said whether they have its own.
- **What lost.** To wait until each search has ended would let one dead or silent peer keep a node from ever catching up.
- **Test.** `a_node_has_not_caught_up_while_it_fetches_what_gives_receipts_back`.
- **Cost.** Catching up from an empty disk takes about one more round trip for each 32 results, and `latest` waits for that too.
