# `approve --from` filed a corrected draft from a backup that never caught up

**Found by** a model acting as a tester of 0.2.0. It is what remained of [an earlier bug](upgrade-rerun-files-a-corrected-draft.md).

**How it showed.** A bank filed 111.00, was backed up in mid-night, corrected it to 222.00, and was restored and upgraded without running in between. The rerun counted 111.00.
So it did if the correction went to a rerun that a quorum cancelled, and the node was restored to before it.

**Cause.** The backup has the very bytes of a node that was stopped at that moment, and whose draft is its last book. So no rule that reads only this disk tells the two apart.

**What failed.** Five fixes each added a case in which the figures were not filed. On paper, the others could vouch for the headers that they hold. But the old releases logged nothing of a book
for a night that had not opened, so there nobody knows of the correction, and no proof exists.

**Fix.** A node never files saved figures, neither in a rerun nor in a night that the others open under the same name. All those cases went with it. The approval and `upgrade --check` say to submit the book anew.
The figures stay until the rerun has a result or the bank cancels the session, and the folder's own token can read them.

**Tests.** `test_a_backup_that_is_upgraded_at_once_files_no_corrected_draft`, `test_a_restored_node_files_no_draft_that_it_corrected_in_a_cancelled_rerun` and, on recorded folders, `a_rerun_does_not_file_the_draft_that_a_restore_brought_back`.

**Cost.** Each bank runs `submit` after `approve --from`. One that upgrades late runs it for the night that it had filed to alone.
