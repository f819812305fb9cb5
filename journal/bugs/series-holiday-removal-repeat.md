# A holiday's removal could not be repeated

**Found by** a tester (a model), on real processes.

**How it showed.** After a timeout, the same command exited 2.

**Cause.** It refused a date that the order lacks.

**Fix.** The command and Python warn of such a date, and wait for the ledger. The node refuses one that is the publisher's holiday.

**Test.** `test_a_holidays_removal_can_be_repeated_after_a_timeout`.

**Cost.** A mistyped date exits 0, with that warning.
