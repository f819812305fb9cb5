# A wrong clock left its mark on an order

**Found by** a model acting as a tester, on real processes.

**How it showed.** An order that was set under one hid missing nights, or invented them. A clock that was behind approved a night long past.

**Cause.** The order stored the node's own time. Peers for whom a cut-off was a year gone counted as agreeing that the night was due.

**Fix.** An order takes the time that t+1 linked clocks agree on. A peer past the cut-off doubts the night, unless another bank waits with it.

**Test.** `test_a_wrong_clock_leaves_no_mark_on_an_order`.
