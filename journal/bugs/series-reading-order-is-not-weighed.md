# `schedule set` took a reading job that no node could run

**Found by** a model acting as tester, on real processes.

**How it showed.** The summary said 236 MB of disk, each node had 150 MiB, and the order was set. No night opened.

**Cause.** The job was weighed with its stand-in nights, whose axes have no labels.

**Fix.** It is weighed with the nights that it would read now, as its summary is. Nights that are yet to run cannot be weighed.

**Test.** `test_a_reading_order_is_weighed_with_the_nights_that_it_reads`.
