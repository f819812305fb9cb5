# A breach whose row was still set aside was `cured` a night later

- **Found by** a tester (a model).
- **How it showed.** Another bank missed the second night, so the breach was carried on to the third.
- **Cause.** The bank's position was looked up on the night before, when the row was already set aside.
- **Fix.** A comparison keeps the night on which each cured breach last showed, and the position is that night's. Damaged notes, which may hide such rows, raise the same doubt.
- **Tests.** `test_a_row_that_is_still_set_aside_cures_no_older_breach`.
