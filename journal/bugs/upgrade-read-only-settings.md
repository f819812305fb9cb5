# With a read-only `node.toml`, the upgrade from the first release ended the node at every start

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** `upgrade --check` said ready. Once a quorum was together the node exited, and could not go back either.

**Cause.** The upgrade rewrote the file to take out `handover_grace_s`.

**Fix.** That setting is ignored, and the rewriting is gone.

**Test.** `the_upgrade_needs_no_change_of_the_settings_that_the_first_release_wrote`, in place of a test that required the rewriting.
