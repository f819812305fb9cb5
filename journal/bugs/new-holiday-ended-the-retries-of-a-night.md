# A new holiday ended the retries of a refused night

**Found by** a model, by reading 0.5.0. It was first shown by its test.

**How it showed.** Nodes that lacked the disk refused a night. The banks freed the disk, and added a holiday for another day before the next try, which came after the cut-off. The night never opened. The test forces that order with the clock.

**Cause.** A bank's word that it owes a night named its order's digest, which a change of holidays changes.

**Fix.** The word names the order's terms and the time at which it was set. The ledger draws nothing from either digest.

**Test.** `test_a_new_holiday_ends_no_retries_of_a_night_that_the_nodes_have_refused`.

**Cost.** A node that goes back to 0.6.0 does not retry a night that 0.6.1 had refused.
