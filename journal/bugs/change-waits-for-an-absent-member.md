# A change of roster needed an absent member, although n−t had approved it

- **Found by** a model that compared the promises with their earlier wording. It was the cost of [a fix](rosters-absentee-loses-results-in-steps.md).
- **How it showed.** A member missed a night and stayed down. A change that kept it, and left fewer than 2t+1 of that night's members, stayed at `founding`.
- **Cause.** Newcomers may not see earlier results, so the absent member could have lost one.
- **Fix.** Newcomers hold [copies](../copies.md) that it can open.
- **A second step.** The wait stayed for copies that passed their fixed cap. That cap now [follows the disk](copies-pass-their-cap.md), and the wait is gone, with its vote.
- **Tests.** `a_quorum_changes_the_roster_although_an_absent_member_lacks_an_old_result` and `a_quorum_changes_the_roster_although_its_copies_pass_the_least_cap`.
