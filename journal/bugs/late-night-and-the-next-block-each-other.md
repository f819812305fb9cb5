# On a disk for one night, a late night and the next block each other

- **Found by** a model acting as tester, on real processes. It was known issue 157.
- **How it showed.** A night takes 16.2 of 17 MiB. One is past its cut-off with no book, and the next opens. All banks submit for the late one, and then for the next. Neither takes a book, and a third cannot open. `status` says of both that the disk budget does not hold them. No receipt is given or lost.
- **Cause.** `has_disk_to_open` lets the next night open on the disk of the deserted one, which lapses only once a quorum submits for the next. If a quorum submits for the late one first, it is no longer deserted. Each then needs its whole beside the other's terms, and neither can lapse. It takes a budget between one night and one night plus a night's terms.
- **A query that reads the late night** takes the next night's part, with a feed that is 20 s late. That used to lapse the night, which was worse.
- **Fix,** in release 7. A node approves a job only if its disk holds one night and the terms of another, and its probe checks that for each series. A session opens only if it fits whole beside all that does not end by itself, and leaves as much room to each night that is still awaited. Deserted nights lapse at that moment if they must, and not later.
- **A narrower rule than first designed.** The design protected every open session. A night with one receipt never ends, so it could then have kept every later night from opening. And a reader must still open on the disk of a deserted night that it reads, as an old test showed.
- **Earlier options.** Only the first was built. The second and third are part of the fix, and the room for one more night's terms removes their faults for a single holiday.

| Option | Why it lost |
| --- | --- |
| Lapse a late night with no receipt, though a quorum has submitted, if it and another such quorum's night block each other | On the ledger's bench it ends the wait. But one honest member with a tight disk then lets t liars lower the budget for one commit, and so end for good a night that every bank has submitted for. Today that night runs |
| Lapse the late night as soon as the next opens on its disk | Late banks would lose a night before any bank wants the next |
| Open the next night only if both fit | A holiday would stop every later night |

- **Tests.** `test_a_late_night_and_the_next_do_not_wait_for_each_other`, `a_late_night_and_the_next_never_wait_for_each_other`, and in the simulator `a_late_night_and_the_next_both_run_on_the_disk_that_one_is_admitted_to`.
