# `approve --from` filed nothing, and said what it says when it files

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A rerun whose figures went by member was approved with exit 0, and the night ran without that bank.

**Cause.** The fix for [figures by position](upgrade-rerun-refiles-by-position.md) had landed with one warning for both cases.

**Fix.** The warning says which case it is.

**Test.** `an_interrupted_session_is_listed_again_once_its_rerun_is_cancelled` checks both.
