# A row that was set aside cured a group in which the bank was hedged

**Found by** a tester (a model), on real processes.

**How it showed.** The bank held +3000 and -3000 in a group. The first row got another name, and the group was `cured`.

**Cause.** A net of zero in the group passed for no position.

**Fix.** The report looks at each cell that the group had.

**Test.** `test_a_hedged_row_that_is_set_aside_cures_nothing_even_after_a_restore`.

**Cost.** After `recover` most cells are unknown, so such a night calls more groups `unconfirmed`.
