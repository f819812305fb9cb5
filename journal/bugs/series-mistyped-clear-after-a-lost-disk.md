# A mistyped `schedule clear` exited 0 after a lost disk

**Found by** a tester (a model), on real processes.

**How it showed.** The order still stood.

**Cause.** The node listed the bank's orders before it had caught up, and found none.

**Fix.** It lists them again once the ledger has the ending.

**Test.** `test_a_mistyped_clear_fails_also_while_a_lost_disk_catches_up`.
