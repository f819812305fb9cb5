# A publisher's repeat after the switch was recorded as signing twice

**Found by** a tester (a model), on real processes.

**How it showed.** `publish --revision 1 --program` ran under 0.4.0, and again after the switch. It exited 4.

**Cause.** The tables of a program of one's own now include its declarations, so the same files have another digest.

**Fix.** A publisher knows its publication by either digest. Release 5's signatures are no evidence against one that is made after the switch.

**Test.** `test_a_program_of_the_banks_own_keeps_its_tables`.

**Cost.** Such a publication that was not yet in force needs a higher revision, which the refusal says.
