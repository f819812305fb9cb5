# Previewing a job that was too large killed the node

- **Found by** a model acting as a tester, on a node with 4 GiB.
- **How it showed.** A preview of `rank` over 11,000 cells aborted the node for lack of memory.
- **Cause.** The node compared a plan with its means only after compiling. The compiler listed all 60 million pairs, and kept twelve copies of the lists.
- **Fix.** A new job is compiled within a budget of 2^27 positions, which is checked before anything is listed. Operations share their lists. Old results are compiled without the budget, and no plan has changed.
- **What was not done.** A mapping of its own for all pairs would list nothing, but would change the plans' fingerprints.
- **Tests.** `compiling_a_new_job_has_a_budget`, and `the_shipped_programs_are_far_within_the_budget`.
- **Cost.** A `rank` along more than about 6,600 positions is refused. On shares it needed some 30 GB of each node.
