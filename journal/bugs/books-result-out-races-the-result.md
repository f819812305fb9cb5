# `result --out` without `--wait` can save a good night with no tables

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** The result came between two of its requests.

**Cause.** The first answer, "not found", is taken for a discarded result.

**What is left to try.** Ask for the certificate first.
