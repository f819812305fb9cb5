# A reader opened on the night before, by approvals that had gone stale

- **Found by** a model that read the code, as two leads. Both were then reproduced on real processes, and each certified the older night.
- **The first.** A bank that lacked the order of the series that is read approved the reader on the newest night that it knew. Once it had the order it waited for tonight, but its approval stood. No wait of ten minutes was needed: it is enough that each bank in turn sets the reader's order before the other.
- **Its fix.** An order that waits for a night takes its own approval back, unless a quorum shares that. To approve tonight as missing instead was weighed, but such approvals would add up to a blank night.
- **The second.** With t+1 votes to cancel a night that was not due, the reader passed over it. One bank then approved it again, and it ran.
- **Its fix.** Only a quorum's votes let a reader pass over a night. With fewer it waits, and is blank if the night never opens. That was the rule already once the night was due.
- **What remains.** A reader's nights are fixed when it opens. A night that the consortium decides on after that, as by removing a holiday or undoing a quorum's `cancel`, is not read. The result names the nights that were.
- **Tests.** `test_a_bank_that_learns_of_tonight_takes_back_its_approval_of_the_night_before`, `test_only_a_quorums_cancelling_lets_a_series_read_the_night_before`.
