# After a restore and an upgrade, `approve --from` filed a draft that the bank had corrected

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A bank filed 111.00, was backed up, corrected it to 222.00, was restored and caught up. After the upgrade its rerun counted 111.00.

**Cause.** The restored disk still has the draft's figures and calls it accepted. Only the old ledger knows better, and the upgrade does not read that.

**Fix.** The old engine erases the header of a dealing that its ledger has dropped. So the upgrade keeps accepted figures only if their header is still on the disk. Without figures, the approval says that the bank must submit anew.

**Test.** `a_rerun_does_not_file_the_draft_that_a_restore_brought_back`, on a folder that 0.2.0 wrote.

**Costs and misses.** Two cases remain. A node that is restored and upgraded without first catching up has nothing to tell by. The first release kept no headers on the engine's disk.
