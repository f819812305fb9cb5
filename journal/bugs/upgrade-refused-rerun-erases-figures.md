# A refused `approve --from` erased the saved figures of the session that it named

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** An operator ran two interrupted sessions again under one new name. The second command was refused, and that session was settled with the first one's result.

**Cause.** Its fate was saved before its figures were filed, and the refusal came from the filing.

**Fix.** A name that is another session's rerun is refused before anything is saved.

**Test.** `a_rerun_under_the_name_of_another_is_refused_and_settles_nothing`.
