# A change of members while a bank's disk is dead loses its old results

**Found by** a model acting as a tester, on real processes. **It is open.**

**How it showed.** Three of a first roster's four banks remained. One lost its disk, and while it was down a change removed the other two. After its restore and `recover`, the first roster's results and private outputs were gone. `recover` and `doctor` [now say so](lost-results-went-unsaid.md). It also showed once with no fault, when a bank moved to a new folder in such a change.

**Cause.** A node seals a roster's results only once it sees that roster thinned to 2t members, or approves such a successor. This one saw neither. The guard in `handover/absentees.rs` asks only whether it has ever caught up in this epoch.

**Suggested fix.** Seal results from the start. Or have each remaining holder vouch that a quorum stores its records, before a change thins its roster. Such a wait alone would widen known issue 6.

**Test.** `test_a_change_of_members_during_a_lost_disk_loses_no_old_result`, which is expected to fail.
