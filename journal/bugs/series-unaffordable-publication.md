# One publication stopped the nights

**Found by** a model acting as a tester, on real processes.

**How it showed.** Within its 10%, a publisher added cells in groups of their own, which tripled the disk for a night. No order could approve it, and a review did not free it.

**Cause.** The check asked only the protocol's limits, and a night's version was fixed for good.

**Fix.** A node takes a publication only if it can afford its night. A night that t+1 banks cannot approve takes the next version.

**Test.** `test_a_publication_that_the_nodes_cannot_afford_stops_no_night`, `test_a_due_night_that_outgrows_the_nodes_takes_the_next_tables`.
