# A waiting `schedule set` outlived a later `clear`

**Found by** a tester (a model), on real processes.

**How it showed.** The `clear` exited 0, and the changed order stood afterwards.

**Cause.** The `clear` ended the revision that stood, and the waiting command had a higher one.

**Fix.** The command and Python first read the revision that stands, and the node refuses the order if that has been cleared since. The engine takes the order only if the decision that the node has checked still stands, so no `clear` slips between the two.

A command whose first request is answered only after the `clear` sends the same as one that began after it, and the two overlap, so either order is a true one. That is a [limit](../../docs/reference/limits.md). Requests once carried their age, and clocks then undid decisions.

**Test.** `test_an_order_that_waits_to_be_confirmed_does_not_outlive_a_clear`, `a_start_that_was_checked_before_an_ending_does_not_follow_it`, `test_a_clear_with_its_revision_ends_an_order_that_the_node_has_yet_to_hear`.
