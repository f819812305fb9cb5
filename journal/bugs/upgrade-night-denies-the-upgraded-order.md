# Right after the upgrade from 0.3.0, `night` said that the bank had no standing order

**Found by** a model acting as a tester, on real processes. It exited 4, which no scheduler retries, and the bank was absent from that night.

**Cause.** The node is active before the ledger has its import, and took the missing decision for no order.

**Fix.** It answers `not-yet` while that order's import is on its way.

**Test.** `test_a_member_that_missed_a_revocation_does_not_help_a_backup_to_undo_it`, which holds the import back.

**Cost.** None.
