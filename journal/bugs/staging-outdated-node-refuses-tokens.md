# A restarted `outdated` node told tokens to try again shortly, for ever

**Found by** a model acting as a tester, on real processes. A token's `result` exited 3 after 30 s, with no word of the release.

**Cause.** A token counts once the node has caught up, which an outdated node never does.

**Fix.** The refusal names the release to stage. A command that does not wait exits 7 at once, and jobs go on waiting. To serve the token from the closed ledger would be unsafe: the bank may have followed, revoked it and been restored, and that disk has the same bytes.

**Test.** `test_after_a_restart_it_tells_a_token_which_release_it_needs`.

**Cost.** Until it is staged, only the owner reads such a node's results.
