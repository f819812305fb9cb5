# A crash in the middle of a discard kept the result on disk for ever

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A node was killed at the first sync of a discard. It then called the result discarded, and still had its tables and catalogue.

**Cause.** The archive commits new entries before removals, so the mark was durable first. Nothing repeated the removals.

**Fix.** Loading a chain removes what is left of discarded results, and the sweep no longer keeps their proposals.

**Test.** `a_discard_that_a_crash_cut_short_is_finished_at_the_next_start`.
