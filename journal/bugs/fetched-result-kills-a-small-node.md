# A node that had declined a job died of its result, and again at each start

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A node with 2 GiB fetched a result of 13 million values, and aborted while it made the summary.
- **Cause.** Each view of the tables made a string for every position of a numbered axis, which took more memory than the values. Two tasks did so at once.
- **Fix.** Only in part. A position is spelled when it is written, so tables cost nothing to make. A decoded result still takes 64 bytes a value, and nothing weighs that against the node's memory. The node with 2 GiB now lives, but one with 1 GiB died of 6.5 million values in one of two runs, while it decoded them.
- **Tests.** `test_a_node_that_cannot_afford_a_job_survives_its_result` stays among the known issues.
