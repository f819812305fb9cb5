# A rotated key stays in the node's memory

- **Found by** a tester (a model), on real processes.
- **How it showed.** The seed was in `/proc/PID/mem` a night after its file had been erased.
- **Cause.** The engine keeps the secrets of earlier rosters until it ends. Moves and hashes also leave copies of the seed, and of the secrets that follow from it, on stacks and in freed memory.
- **Fix.** None, so **it is open.** Two were weighed, and neither was built. Keeping the seed in one place would pass the test, but leave copies of the exchange secret, which opens the same shares. Starting the process again once the key is erased would remove them all. It would also break off requests, and run `key_command` and read `node.toml` at a time that nobody chose.
- **Test.** `test_a_rotated_key_leaves_the_nodes_memory`, which is expected to fail.
