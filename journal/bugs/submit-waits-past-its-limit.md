# On a node that hangs, `submit` waited for twice its limit

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** With the node paused, `submit --timeout 3` of 3 MB ended after 42 s, where the manual gives 16 s. A tiny book took 23 s for 13 s.

**Cause.** The write that fills the socket returns a part after a whole timeout, and the next waited as long again. Before that, the client waits up to 10 s for `100 Continue`, and the limit on silence begins anew after it.

**Fix.** Each buffer's writes share one deadline, and the wait for `100 Continue` counts towards it. To end the request after that wait would have let no book pass a proxy that ignores `Expect`.

**Tests.** `a_write_to_a_node_that_hangs_waits_for_its_timeout_once` and `test_submit_gives_a_node_that_hangs_only_10_s_more`.

**Cost.** A local peer must take a whole buffer of 128 kB within the limit. A local proxy that ignores `Expect` uses up 10 s of it.
