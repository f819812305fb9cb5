# The tests of rates failed on a busy machine

- **Found by** a model acting as tester, under a load of several hundred on 32 cores.
- **How it showed.** Six runs at once on one busy core each failed one to four of the eight tests.
- **Cause.** They asserted rates and delays in real time. A sender that waits for a core sends less, and its imitated network delivers late, which the other end rightly takes for a queue.
- **Fix.** Their ports take turns on one thread, under a clock that only the test moves (`Lockstep`). The sockets, the conditions and every bound are the same.
- **Cost.** They no longer cover the thread's naps or the kernel's time stamps. The other tests of links and the `all_to_all` benchmark still run those.
