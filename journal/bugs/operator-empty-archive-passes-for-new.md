# An empty `data/archive` passed for a new one

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** As if its volume had not been mounted, the node started without its standing orders and old receipts, and said nothing.

**Cause.** Only a missing folder counted as a loss.

**Fix.** Beside a roster's store, the archive's disk itself must be there.

**Test.** `a_lost_archive_stops_the_node`.
