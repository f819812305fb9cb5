# A node that had declined a job died of its result, and again at each start

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A node with 2 GiB fetched a result of 13 million values, and aborted while it made the summary.
- **Cause.** Each view of the tables made a string for every position of a numbered axis, which took more memory than the values. Two tasks did so at once.
- **Fix.** A position is spelled when it is written, so tables cost nothing to make. A node with 1 GiB still died of 6.5 million values while it decoded them. So the node now counts the values first, and refuses to read a result that its host cannot hold.
- **What is left.** With private outputs, the engine still decodes the whole outcome once, at 32 bytes a value.
- **Tests.** `test_a_node_that_cannot_afford_a_job_survives_its_result`. `test_a_small_node_survives_a_result_with_private_outputs` is expected to fail.
