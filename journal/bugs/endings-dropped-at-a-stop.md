# An ending was dropped if the node stopped before it had caught up

**Found by** a model acting as a tester, on real processes.

**How it showed.** A node with an empty disk took a `cancel`, which exited 5, and was restarted. The vote never landed.

**Cause.** An ending on the disk may be a backup's, so it ends no revision that the disk did not know of.

**Fix.** An ending that names its revision is saved with that, and replayed safely. One that names none must still be repeated until it exits 0: the disk is the same whether or not a later decision came.

**Tests.** `an_ending_that_names_its_revision_outlasts_a_stop_before_the_node_has_caught_up`.
