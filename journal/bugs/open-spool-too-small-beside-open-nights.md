# With several nights open on a small disk, filers wait

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** With 75 of 77 MiB free, 12 of 16 filers had no receipt after 86 s.

**Cause.** The spool subtracts the estimates of all open nights, also of those that have no room.

**What is left to try.** Subtract only those with room.
