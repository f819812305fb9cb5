# A node that lost its disk a fifth time in one night did not catch up in it

- **Found by** reading, and then shown on real processes by a model acting as a tester.
- **How it showed.** After the fifth loss the node lacked the shares of its own book, with every member up. The night then bore no further fault.
- **Cause.** A book was repaired at most four times for one party, as nobody can tell a loss from a liar's request.
- **Fix.** Past those four, the rate is limited in place of the count. The request waits in the ledger until t+1 members second it. Each does so after 40 s, and after twice as long each further time.
- **Tests.** `a_bank_catches_up_however_often_it_loses_its_disk_in_one_night`, which was expected to fail before. `corrections_do_not_renew_the_ration_of_repairs` shows that t votes are not enough.
- **Tried and dropped.** [One more repair after the seal](core-lost-disks-use-up-repairs.md) did not help.
- **Cost.** A new vote. In a session of a day, a liar can have each book repaired about 11 more times, within the ration over all sessions until the seal.
- **Left.** A party past that ration still waits for the seal. The ledger still takes its word for [lost stock or filers' books](../../docs/internals/protocol-recovery.md) only four times in a session.
