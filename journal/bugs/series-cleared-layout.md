# After `schedule clear`, the open night took any book

**Found by** a model acting as a tester, on real processes.

**How it showed.** A book in cents was certified.

**Cause.** Only an order in force gave a night its layout.

**Fix.** A cleared order stays on the disk until the nights that it has approved are sealed. If the disk lacks it, a book needs `--layout`.

**Test.** `test_an_open_night_keeps_its_layout_when_the_order_is_cleared`.
