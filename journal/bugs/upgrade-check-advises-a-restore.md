# `upgrade --check` beside a busy node said that the disk had failed

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** About one check in a hundred advised a restore, with nothing damaged.

**Cause.** It reads a copy of the index, and then files that the running node may have erased since.

**Fix.** It reads the folder up to five times before it believes a failure.

**Test.** `the_check_reads_again_what_looked_damaged`, in which a pipe stands in for the file that changes.
