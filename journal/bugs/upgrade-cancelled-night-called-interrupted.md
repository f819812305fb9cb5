# After the upgrade, a bank that had been down called a cancelled night interrupted

**Found by** a model acting as a tester, on real processes. `receipt` exited 0, and the node offered to run again what a quorum had called off.

**Cause.** Its own disk had the session as open, and that was asked before the inherited ledger.

**Fix.** A session that the ledger lists as ended is not interrupted, and its saved book is erased. That does not hold after an upgrade from 0.1.0, which archived no endings: the ledger then takes any session with receipts and no result for cancelled, also one whose only certificate came late.

**Test.** `test_a_night_that_was_cancelled_while_a_bank_was_down_is_not_interrupted`.

**Cost.** None.
