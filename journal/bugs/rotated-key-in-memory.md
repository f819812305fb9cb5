# A rotated key stayed in the node's memory

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The seed was in `/proc/PID/mem` a night after its file had been erased.
- **Cause.** The engine kept the secrets of earlier rosters until it ended. Moves and hashes also left copies of the seed, and of the secrets that follow from it, on stacks.
- **Fix.** `Secrets` keeps the seed and the signing key in one place on the heap, and only lends the exchange secret. Each use, and the reading of a key, then zeroes the stack below it. The engine drops its old keys when their files are erased. The old link key stays on purpose, and opens no share.
- **Dropped on paper.** Starting the process again would also remove every copy. It would break off requests, and run `key_command` and read `node.toml` at a time that nobody chose.
- **Tests.** `test_a_rotated_key_leaves_the_nodes_memory`, and `no_secret_of_a_rotated_key_stays_in_memory`, which also looks for the signing key and the exchange secret.
- **Cost.** Each use of a key zeroes 32 KiB.
