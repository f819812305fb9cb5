# A new cell raised its group's limit

**Found by** a model acting as a tester, on real processes.

**How it showed.** A publisher that was allowed only `cells` turned an alert to 0, with a cell that nobody holds.

**Cause.** A group's limit is the sum of its cells'.

**Fix.** Without `limits`, the job states each reviewed group's limit, as the sum over its reviewed cells. To refuse them would have left `--allow cells` with no use.

**Test.** `a_new_cell_raises_its_groups_limit_only_if_limits_may_change`.
