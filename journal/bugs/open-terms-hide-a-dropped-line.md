# `terms` leaves a dropped condition out of the differences

**Found by** a model acting as a tester, on real processes. **It is open.**

**How it showed.** Two outputs each had `when many` on a line of its own. A proposal dropped one of those, and changed a comment. `terms` and `approve --proposed-by` listed only the comment. The whole summary was right.

**Cause.** `differences` in `crates/tables/src/terms.rs` compares the lines as sets, and notes a new order only if nothing else differs. A moved `to supervisor` hides likewise.

**Suggested fix.** Compare the lines in order.

**Test.** `test_the_differences_of_terms_show_a_dropped_condition`, which is expected to fail.
