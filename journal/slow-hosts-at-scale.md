# Slow hosts at scale

Marks: (m) is measured, and (c) is calculated.

## The questions

One machine cannot give each of many nodes four cores of its own, so it cannot show how a node that has half of its time fares against the others.

A quarter of the size, 25 banks on 25 machines, answers these.

1. With the lab's imitated WAN mended, what does 0.6.1 still do beside stalled hosts? How much of what we saw was the lab's?
2. Where does a stalled node spend its time, and what do the first changes gain?

Only 100 machines can answer the rest.

3. How long does the register's night take with five stalled hosts, under 0.6.1 and under release 8, on the same machines?
4. How long does it take if 33 others die at the cut-off?
5. Does a night among 256 members end?

## The method

Each bank had a virtual machine of four cores, on the standard WAN. A *stalled* bank has `stalled_percent` 50. The job is the register of 4,000,000 cells with a floor, on books from `tests/speed/registers.py`.
*0.6.1* is that version with the lab's two commits, which add the options and mend the imitated WAN. Every figure is of one run (m), and every run that ended was exact.

## A quarter of the size

Three of 25 banks were stalled, and one of them also lost about 30% of its time to its host.

| Build | In all, s | After the cut-off, s | The median receipt, s | The stalled banks' |
| --- | --- | --- | --- | --- |
| 0.6.1 with the old imitation of the WAN | 267 | 44 | 74 | 118, 139, 187 |
| 0.6.1 | 314 | 40 | 74 | 102, 132, 224 |
| The same, and 8 die at the cut-off | 296 | 90 | 65 | 99, 118, 183 |

**The lab's fix gained nothing that these runs can show.** It kept one stalled bank's budget at 125 MB/s, where that had sunk to 39, but the totals differ only by what the slowest bank's host took.
That bank sent nothing for two minutes with a full budget, because its proof shared the cores with the checks of other books. It also dropped a fifth of what it received at its socket.

## A first build on 100 machines

This build had the changes to [the engine](work-that-still-counts.md), [the log](log-slow-members.md), [the links](stalls.md) and [the screens](screens-and-their-stock.md).
With five stalled and 33 killed at the cut-off, the night took 313 s, and 60 s after the cut-off.

Among 256 it did not end. The last receipt came after about 115 s, and 44 honest members then took up to 110 s more to get the result. A profile showed a step of n³ in the log, which was then mended.

## Both versions on the same 100 machines

The new build was 5c00fcc3, which also has [the count of disk](counting-the-disk.md). Later commits changed the fresh start of an uplink, what a judge saves, secret keys and series. Each machine had 23.5 GiB of free disk, and hosts took up to 40% of a machine's time.
The books were `--shape drawn --seed 90210`, which nobody had seen. Of their groups 14% are notable, which is a little more than the head start covers.

| Night | Version | In all, s | After the cut-off, s | The median receipt, s | The slowest, over the median | Sent, GB | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Five stalled | 0.6.1 | 290 | 42 | 115 | 1.91 | 16.7 | 436 |
| | **0.7.0** | 266 | 28 | 114 | 1.68 | 17.2 | 418 |
| The same, and 33 die at the cut-off | **0.7.0** | 297 | 56 | 119 | 1.67 | 17.7 | 425 |
| No faults, on the lab's own books | 0.6.0 | 309 | 35 | 113 | 2.31 | 17.3 | 434 |
| | **0.7.0** | 273 | 26 | 111 | 1.49 | 17.9 | 439 |
| The Musts, and the goals | | 400; 254 | 60; 40, and with deaths 240; 145 | | 2.0; 1.5 | | |

**The old version met the Musts here too.** The 691 s that began this work were on other machines, with 16 faults, the old imitation of the WAN, and hosts that stalled by themselves and lost packets. A stopped process is a milder trouble.
So the gain that these runs show is 8% in all and a third after the cut-off, and no more. The goals for the whole night and for the slowest receipt are missed. The old version did not run with the deaths or among 256.

| 200,000 cells, in turn | In all, s | After the cut-off, s | CPU, s |
| --- | --- | --- | --- |
| 0.6.0 | 29.0, 28.4, 28.8 | 2.52, 2.46, 2.77 | 21.0, 20.9, 21.3 |
| **0.7.0** | 28.9, 30.6, 29.4 | 2.51, 2.65, 2.54 | 22.8, 22.9, 23.1 |

That night is about 3% slower in all, and takes 9% more CPU. We did not find out which change costs that.

Among 256 members, with 20,000 cells and `wan-faulty`, the last honest receipt came 51 s after the approval. The result came after 120 s, and 6 s after the cut-off. The last restarted member had it after 166 s.

## What small nights pay

Version 0.6.0 and be2221a2 ran in turn, three times, on one idle machine of 32 cores, with two nights side by side. Each cell has the three runs.

| Night | Version | In all, s | After the cut-off, s | CPU, s |
| --- | --- | --- | --- | --- |
| 31 banks, 2,000 cells, `wan` | 0.6.0 | 15.9, 15.3, 16.3 | 1.93, 1.98, 1.90 | 2.0, 2.1, 2.1 |
| | **0.7.0** | 16.5, 17.7, 16.1 | 1.95, 2.00, 1.89 | 2.8, 3.1, 2.7 |
| 16 banks, 20,000 cells, `wan-thin` | 0.6.0 | 22.3, 21.5, 22.2 | 2.28, 2.26, 2.38 | 3.8, 3.9, 3.7 |
| | **0.7.0** | 23.3, 23.2, 22.5 | 2.24, 2.29, 2.35 | 4.8, 5.3, 4.6 |
| The same with `wan-faulty` | 0.6.0 | 18.0, 18.1, 18.2 | 2.28, 2.30, 2.27 | 3.3, 3.3, 3.5 |
| | **0.7.0** | 19.7, 19.1, 19.0 | 2.28, 2.36, 2.25 | 4.4, 4.6, 4.0 |
| The same with 300 filers in 25 s | 0.6.0 | 91, 93, 96 | 3.35, 3.40, 3.32 | 14.8, 13.9, 13.8 |
| | **0.7.0** | **Cut off by our limit of 120 s, three times** | | |

**This is a miss, and known issue 360.** Each small night costs about one more second, of time and of CPU, whatever its size. The rush was still advancing when it was ended, so it is at least 13% slower.
One further rush, of 5c00fcc3 on 16 cores of another machine, was exact and took 129 s. Half of its filers had a receipt in 12.1 s and 99% in 16.4, where those of 0.6.0 above took 12.6 to 13.2 and 17.3 to 18.4.
Samples of the simulator's stacks were nearly all in `Plan::with_reserve`, which builds hundreds of layouts of lots for each admission. We have not shown that it is the cause on real nodes. Version 0.5.1 was not timed.

## Where the time goes

The night with five stalled banks took 2.1 times [its limit](where-the-time-goes.md#the-limits) of 127 s, and 1.4 times the 20 s after the cut-off.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 12 | 17 | 29 | 32% | 5% | 4% | 59%: approvals and books | The lab says *more work*, which is [an artefact](where-the-time-goes.md#the-first-tables) |
| Books | 125 | 167 | 220 | 62% | 21% | 2% | 13%: books and stock | 6 slower machines, 3 with more work, and 1 waited |
| The rest of the stock | 234.4 | 234.5 | 235.1 | 60% | 22% | | 17%: lots | 4 slower machines, and 6 waited |
| The cut-off's notice | 238.2 | 238.2 | 238.2 | 9% | | | 89%: the cut-off | |
| Seal | 238.5 | 238.6 | 238.7 | 13% | 6% | | 81%: the log and openings | Most waited |
| Evaluation | 265.1 | 265.2 | 265.6 | 33% | 14% | 3% | 50%: openings | 7 slower machines, 1 with more work, and 2 waited |
| Certificate | 265.7 | 265.8 | 265.9 | 12% | | 1% | 86%: signatures | Most waited |

| What stands in the way | The measurement |
| --- | --- |
| **The stock, and no longer the slowest book.** Most of it is made only once most books are in | It was full 15 s after the last receipt, and 66 s after it in the healthy night. The longer head starts made it 9 to 17 s later than before |
| One engine thread, before the cut-off | It is busy for over 60% of that time, while a node uses 1.4 to 1.9 cores and sends 75 of 123 MB/s |
| Bytes | 17.2 GB take 140 s on the link |
| A stalled bank has half of the time for the same book | Its receipt takes 1.4 to 1.7 times the median's, and its approval twice as long |
| With 33 dead, each step waits for the slowest of the rest | Nodes wait for openings for 69% of the evaluation |
| A register far beyond the head starts | One with 25% notable groups would take about 70 s after the cut-off (c). It has not run |
