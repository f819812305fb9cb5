# After a restore, `schedule show` said that a replaced order takes effect

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Only `status` and `doctor` said that the order approved nothing. And `schedule clear` refused the prefix of a lost order, if the disk had another.
- **Cause.** The answer was made from the order alone.
- **Fix.** It has the status's error. [`clear`](clear-is-never-logged.md) goes by the log once the node is active.
- **Tests.** `an_order_waits_after_a_restore_even_if_its_successor_never_ran` and those beside it, `an_order_that_is_cleared_on_an_empty_disk_without_its_prefix_is_not_said_to_be_gone`.
- **Cost.** None.
