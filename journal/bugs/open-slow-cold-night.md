# A long cold night on very slow links misses the simulator's limit

**Still open.** `a_long_cold_night_on_slow_links_settles_in_time` shows it, and is expected to fail.

**Found by** the simulator, as seed 300549 of `crashes`: three of ten parties are gone, on links of up to 7.5 s.

**How it shows.** The run must settle within 1,800 s of its last fault. Of five dice for the network, three now miss that, the seed's own among them. The others take 1,665 and 1,728 s. The simulator calls each miss too slow, and not stalled.

**Cause.** [Each window of stock costs six trips through the log](../cold-dealers.md), and a trip takes 10 s here.

Before this round's fixes the seed took 1,499 s. A bisection shows that [the wait at every start](record-1-restores-in-turn-split-the-order.md) added 182 s. All seven live parties restart at the seal, and each then waits for over 16 rounds of the log.

| Seconds after the last fault | The seed's dice | Dice 1 | Dice 2 | Dice 3 |
| --- | --- | --- | --- | --- |
| Version 0.2.0 | 1,499 | 1,435 | 1,554 | 1,515 |
| Just before that fix | 1,500 | 1,509 | 1,525 | 1,415 |
| Just after it | 1,682 | Misses | 1,744 | 1,682 |
| With the later fixes | Misses | 1,728 | Misses | Misses |
| The same without the wait | Misses | 1,627 | 1,590 | 1,609 |

So the wait is most of it. About 100 s more came later, and were not traced. The seed missed the limit before books were counted, and before the whole gross was proven.

**Tried.** Leaving the wait out, as in the last row. It cannot stay out: without it, restores in turn split the order.

**What is left to try.** Let a party make stock while it waits, if that can be shown safe. Trace the other 100 s. The rest is work on speed: fewer trips for a window.
