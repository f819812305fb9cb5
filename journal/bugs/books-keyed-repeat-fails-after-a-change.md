# The keyed repeat of a corrected draft fails once the roster has changed

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** It exits 4 where it had exited 0. Nothing is misfiled.

**Cause.** For an earlier roster's result only the counted figures pass.

**What is left to try.** Return the engine's answer for a known key.
