# Losses in runs, and the way back from a bad spell

Unless stated, figures were measured on one 32-core machine whose load stood between 80 and 220, with a build in which only the network and the mathematics were optimised. Bytes and the virtual-time tests mean more than seconds.

## The problem

A stress test gave each link runs of 20 losses, which any packet started with a chance of 1%. That loses a sixth of all packets. Nights of 10 s then took from 18 s to over four minutes. Another narrowed one uplink to 128 kbit/s and restored it, and the next receipt took 57 s in place of 4.

The lab now has such losses. With them, seven banks with 20,000 cells on the standard WAN took 16.7 s plainly, and none of three nights with runs had ended after 130 s.

## The causes

1. **Runs passed for congestion.** The test of loss assumed independent losses, so one run of 20 in a report of 60 frames was beyond doubt. Each cut brought the next run no later, counted in frames, so caps sank towards their floor. The estimate of a link's usual loss left out every report that lost over a quarter, which is every short report with a run in it.
2. **Parity was sized for independent losses.** A small message has three frames, so one in six was lost whole, and so were its first resends.

## What was tried

| Option | Result |
| --- | --- |
| Widen the test's variance by the mean length of a run | Not built. Four other tests of loss would each have needed the same correction |
| **Take excused losses off each sample before any rule sees it** | Built. No rule changed |
| Excuse any run that shows no queue, up to a quarter of all frames | Nights were cured. But a bottleneck of 100 Mbit/s with a queue of 2 ms then lost 40% of all packets, where it had lost 2.4 to 3.9%. I had guessed that the old rule tolerated about as much there |
| Also demand that a quarter of recent runs end within a burst | A queue drops the tail of what was sent together, and a path's run ends anywhere. That bottleneck lost 3 to 14%, in 18 runs |
| **Demand two fifths, and forget the usual runs otherwise** | Chosen. It lost 2.6 to 7.7% in 17 runs and 11.7% in one, at 47 to 82 Mbit/s, against 65 before. That is the price |
| **Parity that outlasts one run, or two in a long block** | Chosen. 299 or 300 of 300 small messages came in one hop, against 247 |

A peer can claim runs that it does not have, and would then get 22 frames for each small message. So this parity is paced at a quarter of the budget, split among the links.

In virtual time, the slowest of six links with runs kept 280 to 810 Mbit/s after six seconds, where two of three runs without the excuses had sunk to 16 and 33. I did not time whole nights with the excuses alone or the parity alone.

| Whole nights on the standard WAN, seconds | Plain | With runs, before | With runs, now |
| --- | --- | --- | --- |
| 4 banks, 2,000 cells, ten nights | 14.1 to 15.0 | 29 to 40 | 15.6 to 19.2, before the test of bursts' ends |
| 7 banks, 20,000 cells | 16.7 before; 17.3 and 18.0 now | Over 130, three times | 23.7, 24.1, 26.8, 28.1 |
| Their MB sent | 70.0 before; 70.3 and 70.7 now | | 108 |

Later, ten fresh nights of those seven banks ran with an optimised build, under a load of 200 to 330. They took 19.5 to 25.6 s, and 3.5 to 4.1 s after the cut-off. Four plain ones between them took 13.9 to 14.7 s. So the worst took 1.8 times a plain one, and all were exact.

Last, a release build of 40214b19 ran those seven banks on an idle machine of 32 cores, in three rounds. Each round had two plain nights side by side, and then four with runs. Version 0.5.0 ran the plain ones in turn with it. All were exact.

| Nights | In total, s | After the cut-off, s | Sent, MB |
| --- | --- | --- | --- |
| Plain, version 0.5.0 | 13.9, 13.4, 13.4, 13.5, 13.3, 13.4 | 3.3 to 3.4 | 70 |
| Plain | 13.0, 12.8, 12.8, 13.0, 12.7, 13.4 | 2.7 to 2.8 | 70 |
| With runs, which lost 17 to 18% of packets with the WAN's own 1% | 22.3, 21.1, 22.5, 19.4, 22.4, 20.2, 20.4, 21.0, 20.8, 20.6, 19.9, 21.7 | 2.9 to 3.3 | 106 to 114 |

The worst of the twelve took 1.8 times as long as the best plain one. Four times was required, and twice was the goal.

The imitation counts a run in packets, so copies that leave together outlast it. On a path whose bursts last a time, they would help less, and the excuses would be the main gain.

## After a bad spell

A log of the narrowed node showed its budget at the floor of 256 kbit/s for the whole 40 s after its uplink was back. The floor was above the true rate, so the caps had sunk to theirs, 8 kB/s. A link reports every 16 frames, which then takes three seconds. A cap rises only on frames sent since its last change, and doubles only after five such steps. And the budget rises only while it holds data back, which it did not.

| Option | Why |
| --- | --- |
| Report more often at low rates | Not built. Caps and budget would still take turns, for about 15 s (calculated) |
| Infer a wider path from two frames that arrive together | Not built. A policer passes both at its line's rate |
| **Start afresh before new work** | Chosen. A budget under 2 Mbit/s returns to the ceiling when a night is approved or a book submitted, and the sounding that follows a start finds the rate |

With 8,000 cells and an uplink back from 128 kbit/s, the next receipt took 2.7 s, against 115 s without this (one run each, side by side). During the spell a receipt took 220 s, against 197.

An overshoot is dropped before the bottleneck, so a link that is still narrow pays one queue of padding. A transfer that is under way when the spell ends still climbs by trials.
