# A filer was told that its counted correction was too late

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** It repeated revision 2 from a restored folder, at a bank that had joined since, and got exit 4.

**Cause.** The search for the night ran with the default revision, and the real one was added only for the filing.

**Fix.** Both get the revision.

**Test.** `test_a_correction_that_counted_is_not_called_too_late`.
