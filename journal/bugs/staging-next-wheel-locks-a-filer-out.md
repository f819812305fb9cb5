# Under umask 002, installing the next wheel stopped every command of a filer

**Found by** a model acting as a tester, on real processes. pip makes the binaries and their folders writable by the user's group. The new binary then refused to run the folder's release.

**Cause.** It refused any group that could write the other binary, although that group could write the running one too.

**Fix.** A group that can write the running binary may write the other one and its folders.

**Test.** `a_binary_that_others_could_have_written_is_not_chosen`.

**Cost.** None.
