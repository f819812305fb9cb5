# A node whose disk hangs shows a frozen, green status

**Found by** a model acting as a tester, on real processes.

**How it showed.** Syncs under one node's `data/` stopped returning, and the others certified the night without its book. 40 s after the cut-off it still said `caught-up`, with the night open and no stall, and `/readyz` gave 200. `doctor` hung. Its peers counted it in their margin.

**Cause.** The engine's thread makes the status, with its stall timers, and publishes it only once that turn is durable (`driver/engine.rs`). Nothing looks at the age of the last one.

**Fix.** A status is due every second. Once the last is 20 s old the node reports a stall, is no longer `caught-up`, and fails `/readyz`. `doctor` then asks the engine nothing. Its peers still count it in their margin, which is one of links: their `lag` shows it.

**Test.** `test_a_node_whose_disk_hangs_is_not_ready`.
