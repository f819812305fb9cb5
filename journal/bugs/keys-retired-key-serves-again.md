# With `key_command`, `rotate-key` put a retired key back into service

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** The store printed the first key last. `rotate-key` took it for new, and the other banks approved it.

**Cause.** Only the key of the present card was refused.

**Fix.** A key from any roster in the bank's history is refused.

**Test.** `a_key_that_a_command_fetches_serves_rotates_and_is_never_in_the_folder`.
