# A node whose disk hangs shows a frozen, green status

**Found by** a model acting as a tester, on real processes. **It is open.**

**How it showed.** Syncs under one node's `data/` stopped returning, and the others certified the night without its book. 40 s after the cut-off it still said `caught-up`, with the night open and no stall, and `/readyz` gave 200. `doctor` hung. Its peers counted it in their margin.

**Cause.** The engine's thread makes the status, with its stall timers, and publishes it only once that turn is durable (`driver/engine.rs`). Nothing looks at the age of the last one.

**Suggested fix.** A status is due every second. Call the node stalled and not ready once the last is over ten seconds old.

**Test.** `test_a_node_whose_disk_hangs_is_not_ready`, which is expected to fail.
