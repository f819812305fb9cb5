# After a consortium has grown, t lost disks lose old results

**Found by** a model acting as a tester, on real processes. **It is open.**

**How it showed.** Four banks ran a night. One left and seven joined, so t was 3. The three that stayed lost their disks at once, caught up and ran `recover`. No member had the night any more. With only two of them left in the roster, it survived three lost disks.

**Cause.** `is_thinned` in `crates/protocol/src/records` compares the holders with twice the *old* roster's t. Three are more than two, so no result gets a record, although the present roster lets all three fail. `handover/absentees.rs` has the same measure.

**Suggested fix.** Seal a roster's results once its holders are at most twice the larger of the two t.

**Test.** `test_t_lost_disks_of_a_grown_consortium_lose_no_old_result`, which is expected to fail.
