# A leaver kept the positions that it had recovered

- **Found by** a tester (a model), on real processes.
- **How it showed.** A bank left, lost its disk, ran `recover` and discarded a night. Its figures stayed in `data/`.
- **Cause.** Only members erased the recovered positions that no record backs any more, or blanked their drafts' records.
- **Fix.** A leaver does both on its own disk.
- **Test.** `test_a_leaver_erases_what_it_has_recovered`.
