# A private table that could not be unpadded was served as a valid, empty one

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A bank rotated its key and then lost its disk. `result` gave its private table with no rows and exit 0, and `verify` passed it. Putting the old key back changed nothing, and the node erased that key again.

**Cause.** "No key" was stored as "no rows", which is also what a program without private outputs has.

**Fix.** Such a result is marked. Its private tables are refused with the cause, and `status` and `doctor` name it. Each start unpads the marked results with any key that is there, before it erases retired keys. The upgrade marks the results that earlier releases stored that way.

**Test.** `private_tables_are_refused_without_the_key_of_their_day_and_come_back_with_it`. No test covers the marking by the upgrade.

**Costs and misses.** The script's first run on the fix passed for a wrong reason: it flips a bit in a folder that release 4 has renamed. It was run again with the new name, and with a lost disk.
