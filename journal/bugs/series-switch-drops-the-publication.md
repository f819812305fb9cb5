# The switch from 0.4.0 dropped the publication in force

**Found by** a tester (a model), on real processes.

**How it showed.** Publication 1 lowered a limit from 1000 to 50, dropped a cell, and gave that cell's group the limit of its one remaining cell. After the switch a net of 400 raised no alert. A program of the banks' own did so with one label replaced.

**Cause.** Stricter rules measured it again after the switch, and nights fell back to the reviewed tables.

**Fix.** `upgrade stage` measures it, and asks for a review if it fails. After the switch, [no older tables stand in](../series-rule.md#what-040-leaves) for one that fails.

**Test.** `test_a_publication_that_now_needs_reviews_stops_a_staging_and_waits_for_them`, `what_comes_into_force_after_the_staging_keeps_its_tables`.
