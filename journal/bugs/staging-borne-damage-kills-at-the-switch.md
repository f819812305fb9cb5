# One damaged bit that the old release bore killed the node at the switch

**Found by** a model acting as a tester, on real processes. The bank staged and passed. After the choice its node exited at each start, and advised a restore.

**Cause.** The copy passed over damage only in results and records. A running node also does so in its reports and notes. The probe read hardly any of the archive.

**Fix.** The copy passes over the same tables as the node. The probe and the test run read every value by the same function, so any other damage shows before the vote.

**Test.** `test_damage_that_the_last_release_bears_does_not_stop_the_switch`.

**Cost.** Each probe reads the whole archive.
