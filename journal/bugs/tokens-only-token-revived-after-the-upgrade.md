# A bank's only token, revoked before the upgrade, came back with a restore after it

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Under 0.2.0 the folder was backed up and its one named token revoked. After the upgrade and a restore, that token read results again.
- **Cause.** An earlier release's `tokens.json` got a stamp only if it had a token, so the log had none to hold the backup against.
- **Fix.** It gets one even if it is empty.
- **Tests.** `test_a_restore_revives_no_only_token_that_was_revoked_before_the_upgrade`.
- **Cost.** None.
