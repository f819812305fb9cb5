# The status quotes a proposal's cells and limits to a token without rights

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** An order's objection named the changed cells and their limits.

**Cause.** Every token may see the status.

**What is left to try.** Leave those remarks out for weak tokens.
