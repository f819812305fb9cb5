# A follower's first order could not be repeated

**Found by** a model acting as a tester, on real processes.

**How it showed.** The same command exited 4.

**Cause.** The first request gave the bare job, and the second kept it, so their digests differed.

**Fix.** A request that keeps the job is a repeat if it comes to the same order.

**Test.** `test_a_followers_first_order_can_be_repeated`.
