# A moved cell stayed in its group, but its limit moved

**Found by** a model acting as a tester, on real processes.

**How it showed.** With `group_limit` blank for two groups, an unreviewed move gave one a false alert and hid the other's breach.

**Cause.** Blanks were filled with sums over the published groups, which then counted as changed limits of the reviewed ones.

**Fix.** A group's limit that is the sum of its cells' is summed again over the groups that the night has.

**Test.** `a_groups_limit_that_is_a_sum_is_over_its_reviewed_cells`.
