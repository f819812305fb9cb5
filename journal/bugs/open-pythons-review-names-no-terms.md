# Python's review names no terms

**Found by** a tester (a model), on real processes.

**How it showed.** Python's `review` counts under new terms, if those come while it waits.

**Cause.** It sends no `terms`, so each retry takes those of the moment.

**Fix.** None yet.

**Test.** None.
