# `approve --from` can file a corrected draft from a backup that never caught up

**Still open.** The README lists it, and `test_a_backup_that_is_upgraded_at_once_files_no_corrected_draft` is expected to fail.

**Found by** a model acting as a tester of 0.2.0. It is what remains of [an earlier bug](upgrade-rerun-files-a-corrected-draft.md).

**How it showed.** A bank filed 111.00, was backed up in mid-night, corrected it to 222.00, and was restored and upgraded without running in between. The rerun counted 111.00.

**Cause.** The backup has the very bytes of a node that was stopped at that moment, and whose draft is its last book. So no rule that reads only this disk tells the two apart. A folder of the first release does not tell even after it has caught up.

**After a cancelled rerun.** `test_a_restored_node_files_no_draft_that_it_corrected_in_a_cancelled_rerun` is expected to fail too. The bank gives a rerun a book of its own, a quorum cancels that rerun, and the node is restored to before that book.
Only the lost disk knew that the cancelled name was a rerun, and the log drops a session's trails when it ends. So the next rerun gets the saved figures. The log would have to keep, under the interrupted name, that the bank has given a later book. That was not built.

**What is left to try.** The others could vouch, in the inheritance, for the headers that they still hold. That was not built. It covers only books that were dealt: the old releases logged nothing of a book for a night that had not opened, so there nobody knows of the correction.
The only rule that is sound in every case is never to file saved figures, and to have each bank submit anew. That takes away what the manual promises of `approve --from`.
