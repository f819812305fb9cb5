# A query waited for the change that ended its night

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** All banks approved a query eleven hours before a change of banks. It was held until the kept night was gone, and was then certified blank. `status` said that it awaited approvals.

**Cause.** From 12 hours before a change, the ledger holds back every session with a manual cut-off.

**Fix.** That rule must stay in this release, but it rests on the members' word that the change is near. They take that word back while a query that a quorum has approved waits for a change that ends the kept nights. `status` says when a session has its quorum.

**Test.** `test_a_query_runs_before_the_change_that_ends_its_night`.

**Cost.** A night by hand that waits at that moment opens too, and may then be in the way of the change. The change can be approved again, and the kept night could not be brought back.
