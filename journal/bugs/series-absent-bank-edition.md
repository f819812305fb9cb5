# A bank that was down got no `older-tables` warning

**Found by** a model acting as a tester, on real processes.

**How it showed.** Its result named no revision, where the others' did.

**Cause.** Only the bank's own approval noted it.

**Fix.** The ledger notes the proposal that orders opened a night on, and a bank with no note takes it from there. That holds for the last 32 nights under the terms in force.

**Test.** `test_a_bank_that_was_down_is_told_of_older_tables`.
