# An outage of the secret store ended a running node that held the key it needed

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A bank had run `rotate-key`, and its store went down. Another bank's change of roster then ended its node.

**Cause.** Every look-up of a key ran the command while the newest card's key was not in memory.

**Fix.** The command runs again only for a new roster that none of the keys in memory fits.

**Test.** `a_key_that_a_command_fetches_serves_rotates_and_is_never_in_the_folder`.
