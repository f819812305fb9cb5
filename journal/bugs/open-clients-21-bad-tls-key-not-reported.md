# A TLS key that no longer fits is not reported, and the next start fails

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** The node went on with its old pair, and `doctor` passed.

**Cause.** A failed reload is not shown.

**What is left to try.** Nothing was tried.
