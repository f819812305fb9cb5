# `upgrade --check` called a folder ready in which the node could not start

- **Found by** a tester (a model), by reading. A test then showed it on real processes.
- **How it showed.** With a read-only `keys/` and no `recovery.pub` it exited 0.
- **Cause.** Only the node's start found that no recovery key could be saved.
- **Fix.** Both make the same check.
- **Test.** `test_the_check_fails_if_no_recovery_key_could_be_saved`.
