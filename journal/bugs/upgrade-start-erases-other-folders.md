# Every start deleted any other folder in `data/archive`

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A copy that the operator had put there was gone after a start.

**Cause.** The node erased every folder but its own, to be rid of earlier releases' disks.

**Fix.** It erases those disks by name.

**Test.** `a_start_leaves_a_folder_that_the_operator_put_beside_the_archives_disk`.
