# The books of waiting nights took the disk that the next night needed

- **Found by** a model acting as a tester, on real processes, after each of [three](core-books-of-waiting-nights-fill-the-disk.md) [earlier](core-waiting-books-stall-another-night.md) [fixes](core-books-take-the-last-byte.md).
- **How it showed.** After five late nights, the next had no result on a disk for two in 2 of 5 runs. On a disk for one, a node filled it and stopped in 1 of 5.
- **Cause.** Four things.
  - A node took books whenever the least of an average night still fitted, although nobody needed it to, and could never give them back.
  - A session with room for stock took its books unchecked.
  - The estimate had three books among four banks, and a node that no dealer seeds holds four.
  - Shares that were rebuilt from fragments were saved two and a half times.
- **Fix.** One rule, in `session/room/taking.rs`. A node keeps a whole night's disk in reserve, and otherwise stands aside, since the dealers then disperse its shares. The first sealed night may use the reserve. An open one may only if a book does not complete without this node, and the nights that may come first still fit. Until a quorum of banks has submitted, that is all others. So a night that lacks books never takes another's disk. The estimate has every bank's book, and rebuilt shares are saved once.
- **Tests.** `a_night_that_overtakes_another_runs_on_a_disk_for_one` was an expected failure. `however_many_nights_are_late_the_next_runs_within_the_disk` and `nights_that_are_filed_together_take_turns_on_disks_for_one` are new, and watch the bytes on the disk.
- **Considered and dropped.** Dropping a later night's shares: with t liars, the honest ackers may be the only copies behind a receipt. Giving the reserve only after the seal: with more than t small disks, no book would get a receipt.
- **Cost.** If more than t disks have no room beside the reserve, receipts come 6 s later, or only once a quorum has submitted. A node that stood aside fetches the books after the seal, so its result is later.
- **Since.** It missed [folds and repairs](disks-1-fold-or-repair-waited-for-a-node-that-stood-aside.md), and [corrections](disks-3-corrections-together-got-no-receipts.md).
- **Left.** [A night whose receipts needed the reserve](open-night-beside-acked-books.md).
