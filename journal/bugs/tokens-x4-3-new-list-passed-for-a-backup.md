# Tokens that were made before a node caught up ended after a restart

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** A bank moved to a new folder, made its tokens, and restarted before the change of roster. Then all got 401.
- **Cause.** The stamps that tell a backup, which were new. The log had the old folder's stamp, and only memory knew that the tokens were new.
- **Fix.** A list that is begun from nothing says so until it has been held against the log. Its stamps all begin alike, so it can tell the old folder's stamp from a later one of its own. A flag alone would have let a backup from that time revive a revoked token.
- **Tests.** `test_a_new_list_of_tokens_outlasts_a_restart_without_a_quorum`, which also restores such a backup.
- **Cost.** A backup from that time passes if the list has since been deleted and begun again. Tokens that are added to a restored list without a quorum still end with it, after a restart.
