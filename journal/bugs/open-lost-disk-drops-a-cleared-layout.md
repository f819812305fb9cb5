# Lost disk drops a cleared layout

**Found by** a tester (a model), on real processes.

**How it showed.** After `schedule clear`, a lone `cancel` and a lost disk, the open night takes a book with no layout.

**Cause.** A vote to cancel has revision 1, so the ledger no longer shows that an order approved the night.

**Fix.** None yet.

**Test.** None.
