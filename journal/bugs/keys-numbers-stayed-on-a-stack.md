# The numbers of secret keys stayed on a node's stacks

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** After a night, a node's memory had the numbers of 6 of its 40 keys.

**Cause.** Only the heap is wiped, and sorting and hashing leave copies on pooled threads' stacks.

**Fix.** After it has read a body or dealt its own book, the node zeroes 512 kB of each stack that may have taken part.

**Tests.** `test_no_keys_number_stays_on_a_stack_after_the_night`, which fails on 0.6.0.
