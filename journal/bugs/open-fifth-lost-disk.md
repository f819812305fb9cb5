# A node that loses its disk a fifth time in one night does not catch up in it

**Still open.** `a_bank_catches_up_however_often_it_loses_its_disk_in_one_night` shows it, and is expected to fail.

**Found by** reading, and then shown on real processes by a model acting as a tester.

**Cause.** A book is repaired at most four times for one party, as nobody can tell a loss from a liar's request. The node counts among the t until the night ends.

**Tried.** [One more repair after the seal](core-lost-disks-use-up-repairs.md) did not help. Lifting this cap before the seal would only move the limit to the ration over all sessions, which is eight among four banks.

**What is left to try.** A limit on the rate in place of the count. The ledger has no clock, so t+1 members would have to second each further request after a wait.
