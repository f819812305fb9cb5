# With a read-only `keys/`, a rotation ended the node at every start

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** After the handover the node exited with "Read-only file system", and again at each start.

**Cause.** A failure to erase the retired key was fatal.

**Fix.** The node logs the file's name and goes on, as it does when `key_command` prints a retired key.

**Test.** `a_retired_key_that_cannot_be_erased_stops_no_node`. Under root it needs the right to mount.
