# A change of roster can need an absent member, although n−t have approved it

- **Found by** a model that compared the promises with their earlier wording. It is the cost of [a fix](rosters-absentee-loses-results-in-steps.md), and had become a condition of the promise with no known issue behind it.
- **How it shows.** A member misses a night and stays down. A change that keeps it, and would leave fewer than 2t+1 of that night's members, stays at `founding`.
- **Cause.** Newcomers may not see results from before their time. Of 2t or fewer that remain, t may have missed the night and the rest may be faulty, so the absent member could lose a result in which its book counted.
- **Why it is open.** With no more copies than the old members hold, the change must wait or risk that loss, and the loss is worse. A system can keep both promises: newcomers would hold old results, encrypted to each old member.
  That needs keys that outlast rotations, a way to tell a good ciphertext from a liar's, and their own fetching and expiry. It was not built.
- **Way out.** n−t members suffice to replace the absent one, which then [still gets its results](rosters-removed-while-away.md) from those that remain.
- **Test.** `a_quorum_changes_the_roster_although_an_absent_member_lacks_an_old_result`, expected to fail.
