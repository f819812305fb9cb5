# `filer submit --timeout` was not kept without `--session`

**Found by** a model acting as a tester, on real processes.

**How it showed.** With two of four members down, `--timeout 3` exited 3 after 28 s: 14 s for each listener.

**Cause.** The search for the night did not know the timeout.

**Fix.** Once it has passed, no request is repeated, and the next failure ends the search with exit 5.

**Test.** `the_search_for_a_night_ends_with_the_timeout`.

**Cost.** With a very short timeout, an unnamed run tries only its first listener. A request that is under way still gets its 15 s.
