# A token that may only `file` finds last night's gross

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** It checked books until one was refused as too large.

**Cause.** Any comparison with last night's book tells its size.

**What is left to try.** No cheap fix was found. The comparison could need the right `read`.
