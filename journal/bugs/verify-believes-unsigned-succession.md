# `verify --history` believed an unsigned succession, and called a genuine result late

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A made-up succession in the history's first entry gave `"late": true`.

**Cause.** Nothing can check that entry, and its end of chain was used all the same.

**Fix.** It is skipped, as the check of chains already did.

**Test.** The test of chains in `tests/commands/chain.rs` forges such an entry.
