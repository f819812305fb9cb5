# The figures of release 7

Marks: (m) is measured, and (c) is calculated.

## The questions

One machine cannot hold 100 nodes at these sizes, and its times say nothing of 100 real ones.

The first visit asks what could still change the code.

1. Do 1,000 filers of 1,000,000 cells get their receipts within five minutes, as 33 members die? That has never run among more than four.
2. With signing ahead, is a night behind gateways still within one and a half times of UDP? One of four earlier nights was not.
3. Why did a steep rush with 33 dead take 10.7 s after the cut-off? It does not show among 16.

The second takes the published figures on the release's code.

## The first visit

The build was e26f6385, as released builds are made. Each of 100 banks had a virtual machine of four cores, on the standard WAN. Every run was exact.
Their hosts took away 4 to 53% of their processor time, and over 30% on 18 of them.

| Run (m) | After the cut-off, s | In all, s | Other figures |
| --- | --- | --- | --- |
| 200,000 cells, three timed nights | 2.68, 3.00, 2.70 | 30 to 32 | 938 to 954 MB |
| The same behind gateways | 3.05, 3.22, 2.90 | 31 to 34 | 948 to 986 MB |
| The same on UDP, eight nights with debug logs | 3.03 to 3.17, and once 7.21 | 31 to 50 | |
| 1,000 filers of 1,000,000 cells in 250,000 groups, in ten minutes, and 33 members die midway | 63 | 936 | Half had a receipt in 37 s, 99% in 71 s and all in 91 s |
| 3,600 filers in 16 s, with 33 members dead | 9.5 | | 59 receipts a second at the peak, and 99% in 120 s |

1. **The million cells** are well within five minutes. The slowest 1% took 11 s to find a listener, 37 to deal, 12 to upload and 18 more. A packet had 53 MB. The mean member sent 19.5 GB, and the busiest 24.4. The largest took 2.0 GiB of memory and 8.7 GiB of disk.
   A book cost a member 6 MB and 0.39 s, with the folds. Evaluation stood still for 20 s while stock was made for a screen.
2. **Gateways** cost 1.07 times UDP's worst night after the cut-off, and 1.05 times in all.
3. **The steep rush with 33 dead missed its 60 receipts a second.** It had reached 106 on other machines. With t dead, every book needs every live member's check, so the slowest machine sets the rate.
   Two live machines had about two of their four cores, and the busiest used 245 s of CPU where the idlest used 149. Over the whole queue the members folded about 33 books a second.
   After the cut-off, the seal took 1.8 s and the certificate 1.3. Three of the ten steps took 1.2 to 1.5 s, and the others under 0.5. So the 10.7 s were seven hops that each wait for the slowest machine, and no single fault.

The worst of the three short nights missed its 2.8 s, and the eight further nights were run to find out why. [The early seal](early-seal.md#clocks-that-differ) has the cause and the fix.
The night of 7.21 s waited for one bank, whose machine had lost 47% of its time, and whose engine was busy throughout. The other 99 had the result after 3.2 s.

## The second visit

These were 100 other machines. We did not measure what their hosts took. The register, the secret keys and the first seven short nights ran on 3eed1abe, and the rest on a72931c3. What changed between those is the fetching of documents, deposits and some messages.
Every run was exact (m), and no honest filer was struck or exposed. `mules` was also checked against a dictionary, at all honest banks but the first, and the reports were decoded.

| Run | Figures | Must | Goal |
| --- | --- | --- | --- |
| The register with a floor: s after the cut-off; GB | 38; 17.2 | 420; 22 | 240; 16.5, **missed** |
| With `wan-killed` | 72 s | 600 | 330 |
| With `wan-liars` | 42; 21.1 | 1,200; 50 | 600; 30 |
| With no floor | 37; 25.6 | 600; 30 | 400; 25, **missed** |
| The largest node's GiB of memory; of disk | 4.9; 10.5 | 12; 24 | 6; 19 |
| 200,000 cells, three runs: s after the cut-off | 2.95, 2.65, 2.88; with debug logs 3.13, 2.51, 2.59, 2.97; then 2.95, 3.02, 3.24 | 2.8, **missed** | 2.4 |
| With `wan-faulty` | 4.84, 5.72, 5.07 | 4.6, **missed** | 4.0 |
| Behind gateways, against UDP's run just before | 3.52, 3.51, 3.22. The worst is 1.09 times UDP's, and 1.30 times in all | 1.5 times | |
| The slowest 1% of filers, healthy | 19.9 s | 21 | 16, **missed** |
| 33 stall folds | 24.8 s | 28 | 20, **missed** |
| 33 die and 16 return, at 27 arrivals a second; at 18 | 47.2 s; 40.4 s | 38, **missed** | 28 |
| 33 lying carriers | 35.6 s | 60 | 35, **missed** |
| A steep rush with 33 dead: receipts a second | 76 | 60 | 120, **missed** |
| After a manual cut-off, with filers | 4.6 s | 5.5 | 4.0, **missed** |
| `mules`, in all: healthy; with 33 faults | 93 s; 127 s | 180; 600 | 90, **missed**; 240 |
| 4,100 reports, with decoding | 15 s and 6.5 s | 60 | 30 |
| The yardstick: after the cut-off; in all | 33 s; 84 s. Version 0.4.0 took 27 and 61 | | |

- **Several of these are worse than on earlier machines.** `wan-faulty` had taken 4.44 s, and the rush in which members return 29.9 s. A node now used 24 s of CPU for the short night, where 0.4.0 and 0.5.0 used 20 on theirs. [In turn on one machine](three-releases.md), 0.5.0 and 0.6.0 use the same. So we suspect the machines, but no old build ran on these, and a regression is not ruled out.
- **The rush at 18 arrivals was added after the one at 27 had missed,** since 18 is the rate that the target names. It missed too. In both, the stock was made anew in mid-rush. Four filers of the slower rush were still waiting 30 s after nearly all others, and one took 108 s. That was not traced.
- The steep healthy rush was not repeated.

## Where the time goes

The register with a floor took 293 s, or 2.3 times [its limit](where-the-time-goes.md#the-limits), and 38 s after the cut-off, or 1.9 times.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 11 | 13 | 18 | 29% | 4% | 4% | 61%: approvals | The lab says *more work*, which is [an artefact](where-the-time-goes.md#the-first-tables) |
| Books | 141 | 180 | 243 | 58% | 22% | 3% | 18%: books and stock | 10 slower machines |
| The rest of the stock | 251.7 | 251.7 | 251.8 | 53% | 21% | | 25%: lots | 3 slower machines, and 7 waited |
| The cut-off's notice | 254.9 | 254.9 | 254.9 | 12% | | | 81%: the cut-off | |
| Seal | 255.3 | 255.3 | 255.7 | 19% | 3% | | 78%: the log and openings | 6 slower machines, 1 with more work, and 3 waited |
| Evaluation | 292.7 | 292.8 | 293.1 | 34% | 16% | 6% | 34%: openings; 11%: stock | 7 slower machines, and 3 waited |
| Certificate | 293.2 | 293.3 | 293.3 | 12% | 1% | 2% | 85%: signatures | 3 slower machines, and 7 waited |

The short night has 0.05 or 0.35 s until its seal, 1.95 s of evaluation in five hops whose floor is 1.42, and 0.5 s for the testimonies and the signatures.

| What stands in the way | The measurement |
| --- | --- |
| The slowest bank's book | It came 63 s after the 90th |
| One step at a time, after the cut-off | With 33 dead, nodes wait for openings for 58% of the evaluation |
| [The seal's fourth hop](early-seal.md#clocks-that-differ) | 0.3 s in most short nights |
| Stock that is made anew in mid-rush | Filers' median wait rose from 13 to 26 s meanwhile |
