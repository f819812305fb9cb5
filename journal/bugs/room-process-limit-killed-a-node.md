# A node aborted under a process limit that approval called enough

- **Found by** a tester (a model), on real processes.
- **How it showed.** Under `prlimit --data` of 1,040 MiB a node aborted with no night open.
- **Cause.** The pool mapped a region of 1 GiB, which such a limit counts whole. Nothing was left for stacks and small blocks.
- **Fix.** Under a limit on data or address space, the pool maps 64 MiB at a time.
- **Test.** `one_large_block_leaves_the_rest_of_the_limit_to_stacks_and_small_blocks`.
- **Cost.** None without such a limit.
