# After a restore, a breach whose row was set aside was `cured`

**Found by** a tester (a model), on real processes.

**How it showed.** Until `recover`, the report had no warning, and `cured` in place of `unconfirmed`.

**Cause.** Missing notes passed for a night with nothing to note.

**Fix.** Every book has a note, so a counted book without one gives `damaged-notes`, which doubts the cures.

**Test.** `test_a_hedged_row_that_is_set_aside_cures_nothing_even_after_a_restore`.
