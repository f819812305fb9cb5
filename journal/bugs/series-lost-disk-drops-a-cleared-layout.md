# After a lost disk, a cleared order's night took any book

**Found by** a model acting as tester, on real processes.

**How it showed.** After `schedule clear`, a lone `cancel` and a lost disk, the open night took a book in cents.

**Cause.** A cleared order's night was known by its approval's revision, which is 0 for an order. A `cancel` raises that, and so does an approval by hand.

**Fix.** The node no longer asks who approved a night. The ledger shows for good that a prefix has had an order, and each night of such a prefix needs a layout. A mark on the approval would have needed a new rule, and still missed a night that was approved by hand while the order stood.

**Test.** `test_a_cleared_orders_night_needs_a_layout_after_a_lost_disk`.

**Cost.** A night that is approved by hand under a cleared prefix needs `--layout`.
