# A late upgrader's saved book was erased when the others opened that night

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** Its old node had taken tonight's book. After the upgrade the night was open, and the book was neither filed nor listed.

**Cause.** The fix for [operator-2](operator-2-late-upgrader-locked-out.md) settled such a session, which erases its figures.

**Fix.** If the night opened on the very terms that the bank had approved, the node approves it again and files the saved book. Under other terms the bank must submit anew, as after any fallback.

**Test.** `a_bank_that_upgrades_late_joins_the_night_that_it_had_approved_alone_when_told`.
