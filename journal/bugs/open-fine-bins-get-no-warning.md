# Approval gives no warning for fine bins, or a `when` with one holder

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** Single figures were published with no warning.

**Cause.** The compiler's warnings do not look at how few banks an entry can cover.

**What is left to try.** Nothing was tried.
