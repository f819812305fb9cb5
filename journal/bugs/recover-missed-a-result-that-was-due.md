# `recover` called a result lost that the bank would have discarded

- **Found by** a test of release 7, which a model then loosened.
- **How it showed.** After a lost disk, `recover` exited 4 and `status` listed a result that was older than `keep_results`. The rule for dated names could also hide one that was up to a day younger.
- **Cause.** A certificate has no time, and a term begins anew on an empty disk.
- **Fix.** A record's serial has the time at which it was signed. The bank's record of its positions and the other banks' records of their discards all come after the result, so they bound its age. Of the discards, the (t+1)th earliest counts. A dated name now counts only two days later. Since release 8, a bank with `keep_results` also records a note of each result in which it has no positions, so that every result has such a record.
- **Test.** `test_only_a_result_that_the_bank_would_still_keep_is_called_lost`. `test_a_breach_stays_unconfirmed_if_the_disk_is_lost_right_after_the_discard` is strict again.
- **Cost.** One record of about 500 bytes for each such result.
