# A cancelled rerun left the interrupted book on disk, unlisted

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** After a quorum cancelled the rerun, `status` named neither session, so nobody knew to erase the figures.

**Cause.** Only sessions that had never been run again were listed.

**Fix.** An interrupted session is listed again once its rerun has ended without a result. It can then be run again or cancelled.

**Test.** `an_interrupted_session_is_listed_again_once_its_rerun_is_cancelled`.
