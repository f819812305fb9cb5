# The figures of version 0.4.0

Written by a model. [Performance](../docs/reference/performance.md) has the method.

## The question

What does the finished code do among 100 members? [The earlier figures](the-rush-at-scale.md) are single runs of earlier builds, and leave these open.

1. `wan-faulty` and `wan-crisis` took 5.00 and 4.97 s after the cut-off. Is the worst of three runs within 5 s?
2. Does a night stay within 1,024 MiB, also a later one?
3. What do a pending book, keeping, a stress test and `take-turns` cost? None has run at this size.
4. What does a book now cost a member, and what does its filer wait?

All are times, or follow from them, as a node's memory does from its queues. On one machine of 32 cores such a night is a queue for the cores: it takes 144 s in place of 23.
Two members on a machine would halve their cores. So the smallest cluster that answers is 100 machines of four cores, and filers run on those.

## The runs

They took 40 minutes on one batch of machines. All were exact, and none is left out. The build is that of "Test a first step's spares, and the lab's restart figure as it now counts", so it lacks the last fixes of kept nights.
Each cell lists a run's nights in turn. Faults begin in the second, but for `take-turns`. The pending book is that of the farthest bank, which lies by `unserved-dispersals`.

| Run | After the cut-off, s | In total, s | Mean node's MB sent | Largest node's MiB |
| --- | --- | --- | --- | --- |
| Timed | 3.58, 2.32, 2.23, 2.24 | 27.8, 26.1, 24.0, 23.8 | 939, 934, 934, 938 | 997, 1003, 970, 974 |
| Kept | 3.48, 2.25, 2.58, 2.56 | 25.5, 23.3, 24.0, 25.1 | 955, 952, 948, 947 | 858, 862, 828, 869 |
| A book pending | 3.73, 3.10, 3.17 | 27.6, 27.6, 24.8 | 938, 957, 949 | 1044, 832, 988 |
| Manual | 4.09, 3.41, 3.42 | 24.0, 23.2, 23.0 | 930, 937, 940 | 822, 822, 925 |
| `wan-killed` | 3.47, 3.82 | 25.1, 25.6 | 941, 959 | 856, 863 |
| `wan-faulty` | 3.50, 5.29 | 26.1, 46.8 | 940, 1359 | 815, 918 |
| `wan-faulty` | 3.50, 3.88 | 27.6, 50.8 | 940, 1380 | 974, 963 |
| `wan-faulty` | 3.50, 3.25 | 26.1, 46.9 | 937, 1647 | 914, 1142 |
| `wan-crisis` | 3.50, 4.00 | 25.1, 171.7 | 940, 2706 | 794, 1352 |
| `wan-crisis` | 3.44, 3.74 | 25.4, 147.6 | 942, 2829 | 801, 1260 |
| `wan-crisis` | 3.56, 4.27 | 29.0, 154.9 | 942, 2593 | 982, 1209 |
| `take-turns` | 4.91 | 70.7 | 1639 | 1237 |
| 1,030 filers | 4.69 | 156.8 | 2193 | 965 |
| 10,000 filers | 5.15 | 294.8 | 5750 | 1039 |
| Yardstick | 27.19 | 60.9 | 3148 | 1632 |

## The answers

1. **No.** One `wan-faulty` took 5.29 s. Its last node was sealed 2.5 s after the cut-off, against 0.3 and 1.0 s in the others. That is not traced. Nor is a restarted bank's wait of 13 s in two runs of `wan-crisis`.
2. **Not always.** One of 19 nights without faults took 1,044 MiB. The median node's later nights [fell](cost-of-a-fold.md#memory) from 860 to 925 MiB down to 757 to 787. But the largest node can lie 300 above that, and is often one of the slowest machines.
3. A pending book costs 0.9 s, and `take-turns` makes a first night 2.9 times as long. The stress test took 16.8 s. **Kept nights took 9% longer after the cut-off, where we aimed at 3%.**
   One was level with the others, and two were 0.3 s later, which is a round of the log. In the last, nearly all of that came before the seal. Three nights cannot say whether keeping caused it.
4. At 18 books a second a book costs 41 ms and 1.13 MB, and the slowest 1% wait 19.9 s, as before. **The steep rush was worse than before:** 17.9 ms against 15.4, and 31.9 s against 26.1.
   These machines were probably slower. A night without filers took 20 s of CPU against 17 or 18, and a filer dealt in 1.05 s against 0.82. We did not run the earlier build on them, so that is not shown.
