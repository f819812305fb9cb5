# `result --wait --out` gave up at a restart, and left two nights' files

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The node was killed after the first table was saved. The command exited 3.
- **Cause.** It was patient only until the result was delivered, and wrote each file as it came.
- **Fix.** With `--wait` every request is patient, also in `report`. All files are fetched before one is written. The old certificate goes first, and the new one comes last.
- **Test.** `test_a_waiting_command_outlasts_a_node_that_goes_away_between_two_files`.
- **Cost.** The command holds a whole result in memory.
