# A new guard shut the filers of 0.4.0 out

**Found by** a tester (a model), on real processes.

**How it showed.** With `--allow cells` alone, each exited 6 after the switch.

**Cause.** The [fix for a raised group limit](series-new-cell-hides-breach.md) gave the program a text that they had not pinned.

**Fix.** That guard is gone. The job states its group limits instead, and filers pin that text too.

**Test.** `a_new_cell_raises_its_groups_limit_only_if_limits_may_change`.
