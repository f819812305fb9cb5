# A fold or a repair waited for a node that stood aside

- **Found by** a model acting as a tester, on real processes. Both came with [the reserve](core-books-took-the-reserve.md).
- **How it showed.** One node had a disk for one night. When another member died, the filers' fold never ended, and they could be left out. When another lost its disk, it did not catch up before the seal. With no fault at all, the small node said that it was stalled.
- **Cause.** The node spent its reserve only for a book that did not complete. Folds and repairs read complete books.
- **Fix.** The rule no longer names what needs the node. It names the one state that does not: an open session is *at rest* if its only dealings are stock and accepted books. Any work on books deals something else, if only a mask. If the oldest such dealing lasts 6 s, the node takes the books. A kind of work that is added later therefore wakes it too. A stall is reported only if the node is needed and still has no disk.
- **A second cause.** With that fix alone, a restore took 50 s in place of 11 to 17 in 3 of 5 runs. A node that stood aside from its own book had not saved its header, so it could not deal a lost share again. The restored member waited 40 s and then had it repaired. A dealer now saves its own header at once.
- **Tests.** `a_fold_that_needs_a_party_which_stood_aside_ends_before_the_seal`, `a_repair_that_needs_a_party_which_stood_aside_ends_before_the_seal`, `a_dealer_that_stands_aside_from_its_own_book_deals_lost_shares_again` and `a_party_that_stands_aside_from_a_night_at_rest_reports_no_stall`.
- **Considered and dropped.** Never standing aside from the first night. A night that overtakes it would then find no disk even if nobody had needed the node, and a second night's fold would still need a signal. Waking when a member is seen to be down: a liar that withholds is not seen.
- **Cost.** A fold or a repair that needs the node takes 6 s longer. A night with filers is not at rest after its first fold, so it takes the reserve whether or not it needs to. That widens [the open bug](open-night-beside-acked-books.md) to such nights.
- **Left.** With disk for one night and two known, a night that fewer than a quorum of banks have submitted for gets only the disk that the other leaves. Its folds and repairs may then wait for that quorum, as its receipts do. The status says so.
