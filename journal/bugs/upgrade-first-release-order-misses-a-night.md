# After the upgrade from the first release, `doctor` missed a night from before the order was set

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** It warned of a night 30 days back.

**Cause.** The first release did not store when an order was set, and the upgrade left that at 1970.

**Fix.** Such an order counts from the upgrade.

**Test.** `a_settled_consortium_reads_the_same_and_runs_its_standing_order_rounded`.
