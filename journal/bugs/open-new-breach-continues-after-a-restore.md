# New breach continues after a restore

**Found by** a tester (a model), on real processes.

**How it showed.** After a restore, and until `recover`, a breach that was cured last night and is back is called `continuing`, with no warning.

**Cause.** `resume_doubted` takes last night's lost notes for a doubted cure. That came with this release's own fix.

**Fix.** None yet.

**Test.** None.
