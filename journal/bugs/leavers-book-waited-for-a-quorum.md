# A leaver needed a quorum to open a book on its own disk

- **Found by** a tester (a model), on real processes.
- **How it showed.** With the other members gone, `recover` gave a late result no positions.
- **Cause.** Its sealed books were listed only once its records were current.
- **Fix.** Those that have a result are listed and put back first. The command then waits for the rest, as before.
- **Test.** `test_a_leavers_late_result_gets_its_positions_from_recover`.
