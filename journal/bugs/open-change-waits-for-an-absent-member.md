# A change of roster needed an absent member, although n−t had approved it

- **Found by** a model that compared the promises with their earlier wording. It was the cost of [a fix](rosters-absentee-loses-results-in-steps.md).
- **How it showed.** A member missed a night and stayed down. A change that kept it, and left fewer than 2t+1 of that night's members, stayed at `founding`.
- **Cause.** Newcomers may not see earlier results, so the absent member could have lost one.
- **Fix.** Newcomers hold [copies](../copies.md) that it can open.
- **What is left.** If they do not fit their cap, the change still waits, and now also for a member that had caught up and is down. The loss would be worse.
- **Tests.** `a_quorum_changes_the_roster_although_an_absent_member_lacks_an_old_result`, and for the wait `no_change_takes_away_the_holders_of_a_result_that_an_absent_member_lacks`.
