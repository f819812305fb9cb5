# A node with `key_command` did not start from the documented backup

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** It exited with "keys: No such file or directory".

**Cause.** The empty `keys/` is not in the list of what to back up, and listing it came before the command.

**Fix.** With a `key_command`, a missing `keys/` is empty.

**Test.** `a_key_that_a_command_fetches_serves_rotates_and_is_never_in_the_folder`, which now removes that folder.
