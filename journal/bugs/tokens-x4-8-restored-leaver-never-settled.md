# At a restored bank that had left, a backup's tokens were told for ever to try again

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** They got exit 3, and kept the status and the metrics.
- **Cause.** Only a node that runs the log saved the end of a backup's tokens.
- **Fix.** A leaver does too.
- **Tests.** `test_a_restored_leaver_ends_its_backups_tokens`.
- **Cost.** None.
