# After a change of roster, a node served another bank's `data/`, or erased a backup's receipts

- **Found by** a model acting as a tester of [the fix that caused it](rosters-restore-after-two-rotations-has-left.md), on real processes.
- **How it showed.** A bank restored another's `data/` by mistake, and was shown that bank's private outputs. With its own backup and without that day's key, its receipts were erased.
- **Cause.** I took "no key for the archive's last roster" to mean a roster that the node was passing through. Foreign data looks the same.
- **Fix.** The node passes a roster only if that has no store, and it has a key of an earlier one in the archive. All else is refused, as before.
- **Test.** `data_that_no_key_in_the_folder_opens_is_refused_after_a_change_too`.
- **Cost.** None.
