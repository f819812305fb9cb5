# Set outlives clear after a restart

**Found by** a tester (a model), on real processes.

**How it showed.** A changed `schedule set` can stand after a later `clear`, if both waited at a node that was catching up.

**Cause.** Such a node cannot say which revision stands, so the `set` names none that it replaces.

**Fix.** None yet.

**Test.** None.
