# `result --out` without `--wait` could save a good night with no tables

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** The result came between two of its requests. The folder got the certificate alone, and the command exited 4.

**Cause.** The overview's "not found" was taken for a discarded result, although it came before the result.

**Fix.** The command asks for the certificate first.

**Test.** `test_a_night_that_ends_during_the_command_is_not_saved_without_tables`.

**Cost.** None.
