# Going back leaves the open night's book on the disk

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** The book stayed in the new release's copy of the archive.

**Cause.** The first start copies the secret tables, and the old release does not know that folder.

**What is left to try.** Copy them only when the old release is shut out.
