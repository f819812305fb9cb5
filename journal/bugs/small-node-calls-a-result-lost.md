# A node with too little memory called a result lost

- **Found by** a model acting as tester, on real processes.
- **How it showed.** `status` advised a backup, and `result` exited 4 after a restart or a change of roster.
- **Cause.** A result that the node would not fetch was saved as one that no member serves. Only the engine's memory had the difference, and `status` did not ask.
- **Fix.** The archive saves the reason, with the length that the node could afford. `result` reads that: it exits 2, or 3 once the node has more memory. `status` and `recover` name such results apart from lost ones.
- **Test.** `test_a_small_node_calls_no_result_lost_that_its_peers_have`.
