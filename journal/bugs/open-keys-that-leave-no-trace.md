# A draft's retry replaced its correction if a lost disk left no trace of its key

**Fixed, unless the backup passes for the lost disk and the retry comes from elsewhere.** `test_a_snapshot_of_a_node_that_is_cut_off_undoes_no_correction` is expected to fail.

**Found by** a model that checked the limits in the manual against the promise that no retry undoes a correction. It is what remained of [an earlier bug](books-keys-lost-with-disk-and-roster.md).

**How it showed.** A bank gave a draft under one key, and lost its disk. It got a receipt for its final book under another key. The draft's job then ran again, and the draft counted.

**Cause.** A node refused an unknown key only if a trail said that keys were missing. The key had never reached the log, or the log had dropped its trail for room.

**Fix.** The bank's edition in the log has a random stamp of its disk, which is renewed at each start, approval and book. A node whose disk lacks that stamp knows that it has lost one, under any later roster too.
It then doubts every session that it hears of within a day, whatever the log has of it. A lost key is newer than all that the log has, so the first new key is taken. From then on the session's trail says that keys are missing.

**What failed, on paper.** A node could confirm no book until the log has its key. But the job that gets no reply is the very one that runs again. The log's own test for an old disk also holds after any long outage, and is forgotten in a restart.
A filter over dropped names would not cover an approval that was itself lost.

**A second fix.** Both clients dropped [their note of a key's first try](open-job-that-met-no-node.md) once a node had taken the book, although only its disk then knew the key. They now keep it until the book is accepted or refused.
So the retry has its true age whatever the node has lost, and gives way to the correction. See `test_a_job_that_runs_again_on_its_own_host_undoes_no_correction_after_that_snapshot` and `test_nor_does_a_job_in_python`.
A run with `--no-wait` leaves its small note behind.

**What is left,** for a retry without that note. A snapshot of a running node, after which nothing of that node reaches the log, has the bytes of one that crashed then. To refuse there is to refuse keyed corrections after every crash.
A night that no member has approved within a day of the restore is not doubted either. Nothing has its name, so any longer time has the same gap, and no limit would end keyed corrections for good after one lost disk.

**Tests.** `test_a_key_that_never_reached_the_log_undoes_no_correction`, `test_keys_outlast_many_cancelled_approvals_and_a_lost_disk`, `test_a_lost_key_undoes_no_correction_under_the_next_roster` and
`test_a_book_is_corrected_with_a_key_after_a_crash_and_without_after_a_loss`.

**Cost.** For a night or two after a lost disk, a book is corrected without a key. Each start, approval and book costs one more small vote and sync.
