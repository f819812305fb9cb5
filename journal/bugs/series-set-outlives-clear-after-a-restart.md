# A `schedule set` that waited for its node to catch up outlived a later `clear`

**Found by** a model acting as tester, on real processes.

**How it showed.** Both commands waited at a node that was catching up. The `clear` exited 0, and the changed order stood.

**Cause.** Such a node cannot say which revision stands, so the `set` named none, and [was not checked](series-set-outlives-clear.md).

**Fix.** The command needs only a lower bound, which any disk gives: the first revision that it does not know to have ended, or 0. Every order now has one, and is refused if that revision or a later one is cleared. So a prefix's first order is checked too.

The other way was to have a `clear` end each revision that is waiting. The node would have had to remember those across its restarts.

**Test.** `test_an_order_that_waits_for_its_node_to_catch_up_outlives_no_later_clear`.

**Cost.** A restored node that is catching up cannot tell an older `clear` from a later one, and it answers no token. An order that begins just then, for a prefix that is cleared, exits 4 and must be given again.
