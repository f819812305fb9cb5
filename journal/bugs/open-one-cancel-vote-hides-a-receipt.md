# With one vote to cancel and one member down, a filer is told that it has no receipt yet

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A repeat of a book that counts did not succeed.

**Cause.** A member that has voted to end the night confirms nothing, and the rest are no quorum.

**What is left to try.** Nothing was tried.
