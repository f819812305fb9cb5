# An order that was set before `recover` lost its layout and currency

**Found by** a model acting as a tester, on real processes.

**How it showed.** After a lost disk, `schedule set` with a new catalogue exited 0, and the bank had left its series.

**Cause.** What a request leaves out comes from the last order, which the disk lacked.

**Fix.** Such a request waits until `recover` has run.

**Test.** `test_an_order_takes_nothing_from_one_that_the_disk_has_lost`.
