# The default night, step by step

## The problem

At `2098ecb` the default night took 31 s after the cut-off and 91 s in all, and each bank sent 4.8 GB. [Those figures](first-release.md) were five times what we wanted.
This entry has every run on a machine for each bank: 100 banks, 200,000 cells, four cores each, the standard WAN. All were exact.
Three of the builds are named by the nearest commit.

## The roofline

| Resource | The night needs | At the limit | Measured |
| --- | --- | --- | --- |
| Hops after the cut-off | 3 for the seal, 7 for four layers, 1 for the certificate | 3.1 s at 283 ms each | 3.5 to 3.9 s |
| The uplink, 1,000 Mbit/s | 950 MB | 7.6 s | 29 to 32 s in all |
| The uplink, 100 Mbit/s | 1,130 MB | 90 s | 100 s |
| Four cores | 26 s | 6.5 s | |

So the time after the cut-off is within a quarter of its floor, and thin links are full. The time before it is three times any one limit. A lot passes through dealing, reduction and
its check in turn, and each waits for the log and for the slowest machines. A healthy night has only four lots, so little overlaps.

Of the CPU, the kernel's clearing of fresh pages was 24% at `88182a7`, the arithmetic kernels 16%, and copies 5%. These machines hand free pages back to their host, so a fresh
megabyte costs about 3 ms. The transport took 7 s.

## Healthy nights

| Commit | What was new | After the cut-off, s | In all, s | MB | CPU s | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `2098ecb` | | 30.9 | 90.8 | 4,756 | 96 | |
| `0c73242` | [The ring](ring.md), proofs before the seal, [headers out of the log](headers-and-dispersal.md) | 6.01, 5.97 | 27.9, 35.9 | 871 | 24 | 948, 875 |
| `a82d511` | [Short steps in one hop](openings.md) | 4.39, 4.39 | 32.9, 29.0 | 900 | 24 | 941, 863 |
| `412a29c` | [Dealt masks](dealt-masks.md), with a bug in sizing | 4.42 | 40.0 | 1,210 | 35 | 1,177 |
| `88182a7` | That bug fixed, and [four layers](comparisons.md) | 3.83 | 26.9 | 952 | 28 | 1,049 |
| `eea6971` | Kings answered in one batch, and small blocks in the log | 3.85 | 29.4 | 953 | 25 | 1,030 |
| The same | Freed memory returned after 1 s, not 10 | 3.71 | 25.6 | 946 | 25 | 1,007 |
| `9845e66` | That, and dealers paced by their acks | 3.54, 3.60, 3.86 | 28.9, 28.6, 28.7 | 950 | 27, 26, 26 | 914, 843, 816 |
| `f50ceed` | Fixes | 3.70, 3.85, 3.86 | 29.1, 32.3, 32.2 | 951 | 28 | 871, 919, 876 |

Each group of runs had fresh machines, and totals differ by 3 s between equal runs. The memory is the worst node's, which is one of the slowest machines. We aimed at 900 MiB, and
two of the last six runs missed that.

**A wrong guess.** On seeing `412a29c` we took its 300 MB for the price of dealt masks, and decided to build a second kind of mask for healthy nights. The log of lots showed seven
where four were due: two absent dealers had shrunk each lot to a tenth. The masks cost 41 MB.

## With faults

After the cut-off, then in all, in seconds.

| Scenario | `2098ecb` | `0c73242` | `412a29c` | `88182a7` | `9845e66` | `f50ceed` |
| --- | --- | --- | --- | --- | --- | --- |
| `wan-faulty` | 41 / 359 | 12.1 / 106 | 5.7 / 80 | 5.0 / 66 | 5.2 / 48, 5.3 / 56, 5.2 / 53 | 5.1 / 60 |
| `wan-100` | 136 / 518 | 9.4 / 98 | | | 8.0 / 100, 7.9 / 100, 7.8 / 100 | |
| `wan-killed` | | | 8.8 / 43, 7.9 / 38 | | 6.2 / 32 | |
| `unserved-dispersals` | | | | 4.0 / 50 | 3.9 / 49 | |
| `heavy-requests` | | | | 9.0 / 42 | 4.2 / 37 | |
| `private-chains` | | | | | 4.5 / 65 | 4.3 / 54 |
| `junk-votes` | | | | | 4.3 / 58 | 4.6 / 73 |
| `take-turns` | | | | | 3.8 / 30 | |

We aimed at twice a healthy total for each lie. `junk-votes` misses that, at 2.0 and 2.3 times. The liars' junk crowds out their own acks, so all their shares are dispersed, and the log takes 8 to 10 s of CPU
where it took 2. In `take-turns` only the first team of three got its turn, as its answers were corrected. So that row says little.

With 256 banks on 100 machines, `88182a7` took 21 s after the cut-off, 19 of them for the seal: a node that had stalled for eight rounds pulled blocks no faster than they were made. On 256 machines, with
small blocks and room for more early ones, `9845e66` took 4.4 s. Both the machines and the code changed, so the gain is not the fix's alone.

## What it cost elsewhere

The old and the new commit ran in turn on the same 100 machines.

| Job | Commit | After the cut-off, s | In all, s | MB | MiB |
| --- | --- | --- | --- | --- | --- |
| Level `cells` | `2098ecb` | 4.7, 4.7 | 21.2, 20.4 | 548 | 1,428 |
| | `9845e66` | 2.3, 1.9 | 17.4, 16.0 | 524 | 1,148 |
| Yardstick | `2098ecb` | 34.6 | 69.0 | 2,848 | 928 |
| | `9845e66` | 31.4, 31.8 | 72.1, 72.0 | 2,935 | 1,483 |

The yardstick is 4% slower, and needs 60% more memory. We had aimed at 30 and 58 s. Its stock takes 40 s, not 34: fourteen lots are sealed about 2 s apart, and the last takes 12 s more to be
decided. Letting twelve be in flight instead of eight changed nothing, so the limit is a rate. We have not found whether that is the engine's thread or the near banks' uplinks.

Keeping freed memory for 10 s gave the yardstick 30.4 s after the cut-off and 74.7 in all, with 1,656 MiB. We kept 1 s, which suits the night.

On one dedicated machine the two ran in turn three times each, the new one at `73c8c22`.

| Job | Commit | After the cut-off, s | In all, s | MB | CPU s |
| --- | --- | --- | --- | --- | --- |
| 16 banks × 200,000 cells | `2098ecb` | 37.9, 36.6, 36.7 | 114.5, 104.0, 113.4 | 3,941 | 65 |
| | New | 3.8, 4.0, 3.8 | 22.7, 21.5, 21.9 | 716 | 13 |
| 100 banks × 5,000 cells | `2098ecb` | 10.6, 10.4, 10.8 | 37.6, 33.1, 33.8 | 175 | 6.1 |
| | New | 3.2, 3.5, 3.0 | 33.2, 29.6, 28.3 | 178 | 6.5 |
| 16 banks, level `cells` | `2098ecb` | 3.7, 3.7, 3.7 | 9.7, 9.6, 9.6 | 94 | 2.3 |
| | New | 2.0, 2.0, 2.0 | 7.2, 7.2, 7.1 | 89 | 2.0 |
| 16 banks, 25 million products | `2098ecb` | 20.2, 20.5, 20.1 | 39.7, 40.6, 38.9 | 1,322 | 20 |
| | New | 17.6, 17.2, 17.4 | 40.7, 41.2, 40.1 | 1,541 | 22 |

The baseline, `5ce5924`, took 75, 75 and 78 s for that circuit on a slower machine, in turn with 47, 49 and 49 s at `2d7e3a8`.
At level `cells` it took 36.3, 33.9 and 35.8 s, in turn with 7.2, 7.0 and 7.1 s at `f50ceed`.

Founding is in none of these totals. It now needs only a quorum, and takes 8 s with 100 banks where it took 4 to 5.

A small night among many banks gains no bytes. We have not split them up, but its many kinds of item each need a slice for every king, and the compiler spends up to 16 MB to save a layer. Probably for the same reasons, one more alert at 31 banks
costs 6.4 to 6.8 kB between 1,000 and 11,000 cells, where we aimed at 4.8, and 4.1 kB between 40,000 and 90,000.

## The third release

The default level's new rule took six layers for four, and we wanted the night cheaper as well. Every run here was exact, on 100 machines. The rows of one batch shared their machines.

| Batch | What was new | After the cut-off, s | In all, s | MB | CPU s | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Nothing: `5673f44` | 3.61 | 27.0 | 949 | 26.0 | 789 |
| | The new rule, the [disk's thread](disk-thread.md), [pacing](pacing-the-stock.md) | 4.55 | 31.6 | 975 | 30.7 | 881 |
| 2 | [The pool](buffer-pool.md) | 4.47 | 28.6 | 972 | 27.8 | 1,031 |
| 3 | [Steps in flight](steps-in-flight.md), on a batch with [slow machines](slowest-machines.md) | 3.72 | 40.7 | 989 | 29.6 | 891 |
| 4 | Spare dealers, a circle for bulk, five layers | 3.96 | 27.1 | 998 | 26.5 | 1,003 |
| | [The window gate](window-gate.md) | 3.90 | 26.1 | 802 | 23.0 | 917 |
| 5 | Spare kings, [confirmed cuts](link-caps.md), candidates in one buffer | 3.79 | 24.4 | 820 | 22.8 | 789 |
| | Small blocks from the system's allocator | 3.66 | 24.8 | 815 | 22.6 | 732 |
| 6 | `1d2cc2f`, three nights in a row | 4.02, 3.67, 3.94 | 24.9, 23.6, 24.7 | 833 | 21.2 | 741, 801, 912 |
| | `81ad97b`: [three waits fewer](trips-in-a-flood.md) | 3.96, 3.76, 3.91 | 25.8, 24.4, 24.6 | 821 | 21.3 | 745, 713, 721 |

**The release was faster than its published figures.** On the one batch where it ran, it took 27.0 s and not 32. So the gain in all is nearer a tenth than a quarter, and the time after the cut-off is 0.1 to 0.4 s longer,
for a rule with one more layer. The bytes fell by 13% and the CPU by 18%. The two did not run in turn on the last batch.

| | Aim | Measured | Floor | What is left |
| --- | --- | --- | --- | --- |
| After the cut-off | 4.3 s | 3.96 | 3.1 | Eleven hops |
| In all | 24 s | **25.8** | About 15 | The stock's chain of trips. The links carry about 75 MB/s of 119 while books and lots are dealt |
| `wan-killed` | 5.5 s | 5.31, **5.57** | | Each hop waits for the farthest survivor |
| `wan-crisis` | 5.5 s | 5.22, and 5.52 on an earlier build | | The seal takes 1.9 s |
| Its thin bank's receipt | 130 s | 106, and 161 on that build | 57 | |
| 2,000,000 cells | 11 and 125 s | 10.1 and 122 | 5.3 and 65 | One laggard, since mended in the simulator |
| The yardstick | 30 and 62 s | **31.5 and 70** | 24 and 47 | Its 14 lots close 1.3 s apart |
| 33 liars, against a healthy total | Twice | Met on the third night by the six patient lies. **2.3 times** for `unserved-dispersals` | | It took 49 s in the release before, and 57 now. We have not traced why |

The three waits gained nothing that these runs show. The peak of memory rises over a node's first nights. With 7 banks over ten nights it moved between 614 and 724 MiB, and the memory outside the pool levelled off at 130.

### Figures that left the manual

The second release, with all nodes on one dedicated machine of 32 cores, worst of three: 100 banks × 5,000 cells took 3.5 s after the cut-off and 33 s in all. 16 banks × 200,000 cells took 4.0 and 23 s, or 2.0 and 7.2 s at the level `cells`.
On a slower machine, once each: the whole night of 100 banks took 155 s and at most 73 GB. `wan-pauses` with 25 banks took 17.0 s after the cut-off against 15.8. Ten banks on 10 Mbit/s lost 1.4% of packets after the first 20 s.
On 100 machines, a restarted bank had its result after 3.4 s. With 2,000,000 cells on a busy machine, `approve` took 2.1 to 4.2 s, `result --out` 1.8 to 4.2 s, and Python's `approve` up to 5.8 s.
