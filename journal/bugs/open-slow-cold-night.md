# A long cold night on very slow links misses the simulator's limit

**Still open.** `a_long_cold_night_on_slow_links_settles_in_time` shows it, and is expected to fail.

**Found by** the simulator, as seed 300549 of `crashes`: three of ten parties are gone, on links of up to 7.5 s.

**How it shows.** The run must settle within 1,800 s of its last fault. Of five dice for the network, three now miss that, the seed's own among them. The others take 1,665 and 1,728 s. The simulator calls each miss too slow, and not stalled.

**Cause.** [Each window of stock costs six trips through the log](../cold-dealers.md), and a trip takes 10 s here. Before this round's fixes the seed took 1,499 s. Which of them added the time was not traced.

**What is left to try.** Trace that. The rest is work on speed: fewer trips for a window.
