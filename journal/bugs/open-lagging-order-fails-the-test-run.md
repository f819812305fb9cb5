# Lagging order fails the test run

**Found by** a tester (a model), on real processes.

**How it showed.** A bank whose order still names a publisher that the others have just left can fail the test run, although `stage` passed.

**Cause.** `check_vouched` takes terms for those in force while their document lingers in the archive.

**Fix.** None yet.

**Test.** None.
