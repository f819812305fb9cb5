# On a node that hangs, `submit` waited for twice its limit, and still waits 10 s too long

**Partly open.** The README lists what is left, and `test_submit_gives_a_node_that_hangs_only_10_s_more` is expected to fail.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** With the node paused, `submit --timeout 3` of 3 MB ended after 42 s, where the manual gives 16 s. A tiny book took 23 s for 13 s.

**Cause.** The write that fills the socket returns a part after a whole timeout, and the next waited as long again. Before that, the client waits up to 10 s for `100 Continue`, and the limit on silence begins anew after it.

**Fix.** Each buffer's writes share one deadline. `a_write_to_a_node_that_hangs_waits_for_its_timeout_once` shows it.

**Cost.** A local peer must take a whole buffer of 128 kB within the limit, which is at least 10 s.

**What stays.** The wait for `100 Continue`. If it ended the request, no book would pass a proxy that ignores `Expect`. If it were shorter, a busy node's refusal could be lost in a broken upload. The transport would have to carry the silence so far into the next wait. That was not built.
