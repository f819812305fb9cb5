# One order with an outdated table over `bank` makes `schedule list` fail

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** After a change of members no order was listed, and the status said nothing until the night was due.

**Cause.** Describing an order fails if its job is refused.

**What is left to try.** List it with the refusal.
