# A bank that upgraded after the others was locked out of tonight's session

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** Its old node had approved tonight's session alone. After the upgrade it called that name interrupted, while the others had opened it.

**Cause.** Every approval without a result became an interrupted session, whose name is refused for good.

**Fix.** A name that has opened under the roster in service is not interrupted. Two quorums share an honest member, so it cannot have opened under both.

**Test.** `a_bank_that_upgrades_late_joins_the_night_that_it_had_approved_alone_when_told`.

**Costs and misses.** Until a quorum of the others has opened it, that bank still cannot approve it, as it cannot know that the night never ran.
