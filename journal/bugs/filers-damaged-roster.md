# A damaged copy of a roster failed a filer's repeats

- **Found by** a tester (a model), on real processes.
- **How it showed.** With a cut `rosters/ID.json`, each repeat after the result exited 2.
- **Cause.** The copy was written only if no such file was there.
- **Fix.** One that cannot be read counts as none, and is written again.
- **Test.** `test_a_filers_damaged_copy_of_the_roster_is_replaced`.
