# A restarted `outdated` node told tokens to try again shortly, for ever

**Found by** a model acting as a tester, on real processes. A token's `result` exited 3 after 30 s, with no word of the release.

**Cause.** A token counts once the node has caught up, which an outdated node never does.

**Fix.** The refusal names the release to stage. A command that does not wait exits 7 at once, and jobs go on waiting. To serve the token from the closed ledger would be unsafe: the bank may have followed, revoked it and been restored, and that disk has the same bytes.

**Test.** `test_after_a_restart_it_tells_a_token_which_release_it_needs`.

**Cost.** Until it is staged, only the owner reads such a node's results.

**Still open.** Nothing on the node's own disk can tell a restart from such a restore. Only a quorum of the new release could, by signing a fresh challenge with the revision of that bank's tokens. Notices are the one message that crosses releases, and they are neither fresh nor about the new ledger. Release 5 cannot learn another, so its nodes stay so. For release 6 it would be a new message that every later release must keep, and it was not built. `test_an_outdated_node_serves_its_results_to_a_token_after_a_restart` is expected to fail.
