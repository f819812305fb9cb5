# Of two changes of holidays at once, one is lost

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** Both succeeded, and the order had only one.

**Cause.** Each reads the order and writes it back whole.

**What is left to try.** Make the change in the node, under its lock.
