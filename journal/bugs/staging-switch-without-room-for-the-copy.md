# A node with no room for a copy of its archive passed, and died after the point of no return

**Found by** a model acting as a tester, on real processes. Two disks filled between the staging and the switch. All four banks passed, the old release ended, and those two exited at each start.

**Cause.** Only the probe looked at the room, and it had last run at the staging. The test run has an empty archive.

**Fix.** The node probes again after the test run, and tells `Passed` only if that succeeds.

**Test.** `test_a_folder_that_no_longer_passes_its_check_has_not_passed`.

**Cost.** The choice comes one probe later.
