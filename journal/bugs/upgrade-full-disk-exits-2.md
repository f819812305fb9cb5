# A full disk at the upgrade exited 2, for which the unit never restarts the node

**Found by** a model acting as a tester, on real processes. With room again, the same folder started unchanged.

**Cause.** Any failure to save the new recovery key was taken for a `keys/` that must not be written.

**Fix.** That holds only if `keys/` is read-only or forbidden. Any other failed write keeps its kind, and exits 1.

**Test.** `test_a_full_disk_at_the_upgrade_is_no_cause_to_leave_the_node_down`.

**Cost.** None.
