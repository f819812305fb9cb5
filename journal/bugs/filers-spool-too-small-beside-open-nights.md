# With several nights open on a small disk, filers waited

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** With 75 of 77 MiB free, 12 of 16 filers had no receipt after 86 s.

**Cause.** The spool subtracted the estimates of all open nights, also of those that had no room. Each estimate also included the night's own packets, so the spool was denied what was kept for it. That left one packet for each fold.

**Fix.** It subtracts only the nights that have room, without their packets. Its least room is an eighth of the free disk in all, where it was one packet of at most that size.

**Test.** `test_a_carrier_with_free_disk_takes_a_crowds_books`, and `packets_leave_the_disk_that_the_nights_need_whatever_the_spool_may_hold`.

**Cost.** Packets can take more of a small disk. One that holds few of them still passes only so many for each fold.
