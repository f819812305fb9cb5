# A leaver's bare `schedule clear` waited

**Found by** a tester (a model).

**How it showed.** It said that the node was catching up.

**Cause.** A leaver's engine is never active.

**Fix.** It is refused first, as `schedule set` is.

**Test.** `test_a_leavers_clear_says_that_it_has_left`.
