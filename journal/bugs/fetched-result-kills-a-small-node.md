# A node that had declined a job died of its result, and again at each start

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A node with 2 GiB fetched a result of 13 million values, and aborted while it made the summary.
- **Cause.** Each view of the tables made a string for every position of a numbered axis, which took more memory than the values. Two tasks did so at once.
- **Fix.** A position is spelled when it is written, so tables cost nothing to make. A node with 1 GiB still died of 6.5 million values while it decoded them. So the node now counts the values first, and refuses to read a result that its host cannot hold. The engine decodes one only if it has private values for this bank, which has then filed in that job.
- **A second cause.** A node with 512 MiB still died while it joined the pieces of 108 MB, since a fetch from several peers holds them up to five times over. It now takes no document that passes an eighth of its host's memory. It passes that result over, says so, and goes on with later ones. It seeks it again as it does any missing result.
- **Cost.** One more pass over each result that is read.
- **Tests.** `test_a_node_that_cannot_afford_a_job_survives_its_result` and `test_a_small_node_survives_a_result_with_private_outputs`.
