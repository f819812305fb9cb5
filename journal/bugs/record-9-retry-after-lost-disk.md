# After a lost disk, a retried draft undid a receipted correction

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Draft and correction had keys and receipts. The disk was lost, the draft's job ran again, and the draft counted. The manual named this as a limit.
- **Cause.** Keys were only on the bank's own disk.
- **Fix.** The bank posts a trail to the log: its versions, keyed hashes of its keys, and its last word with a keyed hash of that book. A node merges the ledger's trail into its own. Only the last word's key files again, and only with the same figures. The desk casts the trail before the dealer casts its header. A backup's figures are erased once the log shows that they are outdated.
- **Test.** `a_retry_undoes_no_correction_on_an_old_or_empty_disk`, `a_backups_draft_does_not_become_the_last_word`, `no_restore_or_retry_undoes_a_correction_that_waits_for_its_night_to_open`, `many_repeats_push_no_submission_out_of_the_log`, and the recorded histories, which retry drafts on each disk.
- **Tried and dropped.** Hashes within the dealing's vote miss a key that joins a submission later. A trail within the session missed the books that wait for it to open, so it is now kept from the bank's approval on. An append-only list lets an old backup's draft become the last word. A `--replace` flag fails once the final book is filed again.
- **Cost.** A new vote of some tens of bytes for each submission, and up to 3 kB of the ledger for each bank and session. The others learn how many keys a bank used. A key that never reached the log is still lost with the disk, and the log keeps 128.
