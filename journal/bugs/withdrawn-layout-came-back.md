# After a lost disk, a book was read with the layout that the bank had withdrawn

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank cancelled a night, mended its layout and approved the night again. After a lost disk its job ran again, and a short was certified as a long.
- **Cause.** `recover` brought back the first book's record, and only the lost disk knew of the withdrawal.
- **Fix.** The order notes that its earlier layout was taken back. See [the rule](../meant-layouts.md).
- **Tests.** `test_a_layout_that_was_taken_back_stays_so_after_a_lost_disk`.
- **Cost.** None.
