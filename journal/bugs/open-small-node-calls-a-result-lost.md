# A node with too little memory calls a result lost

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `status` advised a backup, and `result` exited 4 after a restart or a change of roster.
- **Cause.** A result that the node will not fetch passes for one that no member serves.
- **Fix.** None yet.
- **Tests.** None.
