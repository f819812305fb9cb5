# Where the time goes

> **Since then.** Cold plans take [cheaper gates](bytes-of-the-register.md), and that entry accounts for the bytes.
> [Books go before stock](books-before-stock.md), and long ones are computed and checked beside the turns. [The release's own tables](figures-of-release-7.md#where-the-time-goes) are newer.

Marks: **(m)** is measured, and **(c)** is calculated. Every run that finished was exact against plain integers, and each figure is of one run. [Three did not finish](#with-the-cap).

## The questions

One machine cannot hold 100 nodes of this size, so these needed 100 virtual machines.

1. Does the register's night run among 100, on hosts with 16 GiB of memory and 32 GiB of disk, the lab included? Seven machines ran it first.
2. What can one of those machines really send?
3. Where does the time of that night go, and that of the night of 200,000 cells?

## The method

Each bank had a virtual machine of four cores, on the standard WAN. The command was `tidewater lab night --timed --scenario wan --banks 100 --hosts …`, with `--generate 200000` or with
`--generate 4000000 --register-shaped 1000000 --concentrated-above 1000000`. The builds were optimised, without LTO.
The lab reads each node's metrics ten times a second, and [its page](../docs/internals/lab.md#where-the-time-goes) says how each moment is counted. Times are in seconds from the approval.

The machines' traffic passes through tunnels that use their own cores, and their speeds differ by up to a factor of two. In a test, all 100 sent UDP packets of 1,452 bytes to all others for 3 s (m).

| Offered, MB/s | Packets in one call | The median machine received, MB/s | The slowest | Cores used, of 4 |
| --- | --- | --- | --- | --- |
| 125 | 1 | 87 | 53 | 2.4 |
| 125 | 44 | 123 | 123 | 1.6 |
| 1,000 | 44 | 157 | 135 | 2.4 |

So a machine can fill the WAN's 1,000 Mbit/s, but that takes 1.6 of its cores before any cipher or arithmetic.

## The limits

The link carries 123 MB/s, and a hop takes 0.225 s on average (c).

| | 200,000 cells | The register | How it is counted |
| --- | --- | --- | --- |
| The least bytes of this protocol | 0.69 GB | 14.5 GB | Shares of books, stock and openings, with no spares, parity or dispersals |
| **The whole night** | **10.5 s** | **127 s** | Those bytes on the link, the lab's 3 s of notice, and the hops below |
| **After the cut-off** | **1.9 s** | **20 s** | For the short night, six hops and its openings. For the register, 27 hops (22 layers, the seal and the certificate), and 1.7 GB of openings and screened stock on the link |

The processors are as tight as the link. The register's night took 539 s of CPU on a node, and the tunnels about 200 s more (m), which is 185 s on four cores.

## The first tables

### 200,000 cells in 2,000 groups

It took 26.3 s, or 2.5 times the limit, and 3.4 s after the cut-off, or 1.8 times. A node sent 0.94 GB, and used 23 s of CPU.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 1.8 | 2.4 | 2.6 | 27% | 2% | 3% | 67%: approvals | Not known† |
| Books | 10.4 | 10.9 | 13.5 | 32% | 32% | 8% | 29%: books | 5 slower machines, and 5 waited |
| The rest of the stock | 19.7 | 19.7 | 19.9 | 26% | 18% | 2% | 55%: lots' trips through the log | 5 slower machines, and 5 waited |
| The cut-off's notice | 23.0 | 23.0 | 23.0 | 2% | | | 97%: the cut-off | |
| Seal | 23.1 | 23.1 | 23.1 | 3% | 21% | | 75%: the log | They waited |
| Evaluation | 25.1 | 25.2 | 25.3 | 19% | 25% | | 55%: openings | 6 slower machines, and 4 waited |
| Certificate | 26.2 | 26.2 | 26.3 | 4% | 1% | | 94%: the log and signatures | They waited |

† The lab says *more work* of the last nodes to approve. That is an artefact: they had begun on the stock by then, and the others had not when they approved.

### 4,000,000 cells in 1,000,000 groups, with a floor

This was its first run among 100. It was a trial build: the night was named cold by hand with a window of 4,000 MiB, the lab waited for the sure stock, and approval's estimates of memory and disk were overridden.

It took 463 s, or 3.6 times the limit, and 83 s after the cut-off, or 4.1 times. The mean node sent 20.5 GB and the busiest 22.6. The largest took 4.9 GiB of memory and 10.0 GiB of disk.
The lab's own process took 1.7 GB on each host, and 3.3 GB on the one that checks the result.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 14.5 | 16.2 | 19.0 | 31% | 3% | 3% | 63%: the API reads and compiles the job | Not known† |
| Books | 175 | 216 | 377 | 81% | 10% | | 8%: books and stock | 9 slower machines, and 1 with more work |
| The rest of the stock | 252 | 252 | 257 | 55% | 25% | 2% | 18%: lots | 4 slower machines, and 6 waited |
| Until the cut-off | 380 | 380 | 380 | 2% | | | 98%: one bank's book | |
| Seal | 380.6 | 380.7 | 380.8 | 34% | 6% | | 60%: the log | Most waited |
| Evaluation | 461.6 | 461.7 | 462.1 | 21% | 12% | 4% | 48%: stock; 15%: openings | 5 slower machines, and 5 waited |
| Certificate | 463.3 | 463.3 | 463.3 | 4% | | | 95%: the log and signatures | Most waited |

Seven machines ran the same night in 251 s, and 87 s after the cut-off. Each sent 13.8 GB, and used 337 s of CPU.

Two things stand out.

- **After the cut-off, nodes mostly wait.** The cells take 15 s. Then each of four screens waits for its stock, for 10, 19, 9 and 16 s. Three of those need so little that they are only a lot's trips through the log, and the last took two rounds of lots.
- **Before it there is one long tail.** One bank had its receipt 139 s after every other. Its engine was busy all the time, and sent a sixth of what the others did.
  That was the lab's first host, so we blamed the lab. But with another first host, another slow machine was 114 s behind.

A second run had `wan-killed`, eight steps in flight in place of one, and an eighth of the checkpoints. It took 458 s, and 89 s after the cut-off, of which 47% were waits for stock.
The cells took 10 s in place of 15, although 33 members had just died. The mean node sent 20.8 GB.

## The first changes

| What the profile showed (m) | Change |
| --- | --- |
| Each screen waited for a lot, although three of four pass about one entry in 100 | **Head starts.** An eighth more stock is made ahead, in even parts for the screens |
| The screen `notable` needs the most stock, and was counted only after the cells | **Light gates go first,** and gates behind screens last. So that stock is made while the cells run |
| Slips were checked one at a time, on the engine's thread alone. That was 55 to 69% of its samples while they came | **A slip's linear test runs on all cores** |
| A turn served seven pieces of the bank's own book, and a slow machine's turns take half a second or more. A book has 4,800 pieces | **A turn serves up to 30** |

A test caught one wrong guess. Ordering the gates was not enough, since a step filled its last bytes with an entry from behind a screen, and then waited for that entry's stock.

The questions for the next 100 machines were these. Is the night approved there with no option? What do these changes gain? Do the nights with liars, with 33 killed and with no floor meet their targets?

Filers' typical and slowest waits are in [the rush at scale](the-rush-at-scale.md).

## After those changes

These runs had no option but the command's own, on other machines than before. Each had 23.8 GiB of free disk.

The night with a floor took 317 s, or 2.5 times the limit, and 33 s after the cut-off, or 1.7 times.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 17 | 20 | 31 | 35% | 4% | 3% | 58%: the API reads and compiles the job | Not known† |
| Books | 169 | 206 | 268 | 77% | 13% | 1% | 8%: books and stock | 7 slower machines, 1 with more work, and 2 waited |
| The rest of the stock | 281.0 | 281.0 | 281.1 | 58% | 28% | | 14%: lots | 1 slower machine, and 9 waited |
| The cut-off's notice | 284.2 | 284.2 | 284.2 | 7% | | | 93%: the cut-off | |
| Seal | 284.3 | 284.4 | 284.5 | 30% | 6% | | 64%: the log and openings | 3 slower machines, and 7 waited |
| Evaluation | 315.6 | 315.7 | 316.2 | 34% | 12% | 11% | 36%: openings; 6%: stock | 3 slower machines, 2 with more work, and 5 waited |
| Certificate | 317.2 | 317.2 | 317.3 | 4% | | | 95%: the log and signatures | Most waited |

| Night | After the cut-off, s | In all, s | The mean node sent, GB | The largest node's memory; disk, GiB |
| --- | --- | --- | --- | --- |
| With a floor | 33 | 317 | 22.3 | 4.9; 11.1 |
| With a floor and `wan-liars` | 37 | 352 | 25.1 | 5.4; 10.7 |
| With no floor | 41 | 450 | 33.2 | 4.6; 13.1 |

The changes were not run apart among 100, but the nodes' readings show what each gained.

- **Head starts** removed three waits for a lot, of 10, 9 and 16 s. They cost more bytes than we had guessed: the night sent 1.8 GB more, where we expected 0.7. So each is now capped at one in 32 of its screen's flags.
- **The order of the gates** hid all but 3 s of the fourth wait, which had been 19 s. The cells took 3 s longer, as they now share the links with that lot.
- **Slips and pieces** moved the fastest receipt from 127 to 87 s, and the slowest from 363 to 237. The median stayed at about 150 s, since the cores are full then. The machines differed, so the gain in the tail is not certain.

## With the cap

This build also plans a long cold session's first lots for all dealers. It ran on the same machines, with no option.

The night with a floor took 313 s, or 2.5 times the limit, and 34 s after the cut-off, or 1.7 times. The two changes together saved 1.0 GB.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 14 | 17 | 21 | 35% | 4% | 3% | 58%: the API reads and compiles the job | Not known† |
| Books | 160 | 197 | 228 | 77% | 12% | 1% | 9%: books and stock | 6 slower machines, 3 with more work, and 1 waited |
| The rest of the stock | 275.6 | 275.8 | 275.9 | 57% | 26% | 1% | 15%: lots | 2 slower machines, and 8 waited |
| The cut-off's notice | 279.0 | 279.0 | 279.0 | 7% | | | 93%: the cut-off | |
| Seal | 279.4 | 279.5 | 279.6 | 14% | 3% | | 83%: the log and openings | 2 slower machines, and 8 waited |
| Evaluation | 312.0 | 312.1 | 312.4 | 35% | 12% | 13% | 35%: openings; 4%: stock | 6 slower machines, 1 with more work, and 3 waited |
| Certificate | 313.3 | 313.3 | 313.4 | 5% | | | 94%: the log and signatures | Most waited |

| Night | After the cut-off, s | In all, s | The mean node sent, GB | The largest node's memory; disk, GiB | The target: s; GB |
| --- | --- | --- | --- | --- | --- |
| With a floor | 34 | 313 | 21.3, and the busiest 23.5 | 4.6; 10.0 | 420; 22. The goal of 16.5 GB is missed |
| With `wan-liars` | 45 | 386 | 24.5 | 4.8; 10.3 | 1,200; 50 |
| With `wan-killed` | **Two runs did not reach the cut-off** | | | | 600. Only the trial build has shown it, in 89 s |
| With no floor | **One run did not reach the cut-off** | | | | 600; 30. The build before took 41 s, and **missed** with 33.2 GB |
| 200,000 cells in 2,000 groups | 4.0 | 30 | 0.94 | 0.9; 0.6 | The first run took 3.4 and 26 s. See below |

**Three runs did not finish, so they checked no result.** The lab holds the cut-off back until every honest bank has its receipt, and in each of them one bank had none. The other 99 had theirs, and the stock was full.

- With `wan-killed`, the lab gave up after 180 s without progress, about 460 s in. No member had been killed yet.
- With no floor, we stopped the run after 590 s. We then replaced the machine that the first run had waited for, and which was far behind in this one too.
- With `wan-killed` again, another bank was still missing after 400 s, and our time was up.

That machine's host had taken about a sixth of its processor time away since its start, and three others had lost about as much. Its engine was busy throughout, and it sent 5 to 30 MB/s, where others send 80.
The short night ran between those runs, with the same slow machines. That may be why it was slower, but we have not shown so. Nor have we ruled out that this build makes slow machines slower.

## What stood in the way

The first three have [since been worked on](#after-chores-thrifty-gates-and-signing-ahead).

| Obstacle | The measurement | What might remove it |
| --- | --- | --- |
| **A slow bank's own book waits behind its work on stock.** In a real night it would miss a cut-off that came within ten minutes of its submission, if the stock were being made then | That machine had no receipt after eight minutes. Well after the stock was full, 103 of its engine's 146 samples were still spent on finishing lots that it had fallen behind on | Leave lots alone while peers ask for pieces of the bank's own book. The engine does so for a short book, which it sees in its queues. Pieces are computed on demand, so it never sees a long one there |
| **Bytes.** A node sends 1.5 times the least, and that alone is 173 s on the link | 21.3 GB. Stock for the cells' alerts is about half of it, and books a quarter (c) | A cheaper gate for the cells in cold sessions, which should save 2.2 GB (c). The night with no floor needs that and a little more |
| **One thread before the cut-off.** Slips, pieces and lots all go through the engine's turns | The engine is busy for 77% of the books' phase, while the node uses 1.9 cores and sends 77 of 123 MB/s | Check slips and compute pieces as chores. A node and its tunnels need 175 s of four cores, so that can save a third at most |
| **The cells after the cut-off** take about 18 s, one step at a time, and every step saves all wires | Saving is 30% of the engine's samples then, and the wait for the disk is 13% of the evaluation | Eight steps in flight and fewer checkpoints took them from 15 to 10 s in the trial. We did not ship that, as the window's rules have run with one step only |
| **The chain of screens** takes 11 s for 18 steps | Each is a hop or two | A shallower text |
| **Head starts are guesses.** A register with other proportions waits 10 s or more for each screen that passes more | The first run's four waits | Start from the last night's counts, which would also waste no bytes |

The next questions needed machines that nothing else loads, and seven were enough. How long are the turns of a node that has one core of its four? What does the engine's thread still do, once long books are computed and checked beside it?
[Books before stock](books-before-stock.md) has the answers.

## After chores, thrifty gates and signing ahead

These questions needed 100 machines again.

1. Does every bank get its receipt, now that [books go before stock](books-before-stock.md), and does the night with `wan-killed` then end?
2. What do the [thrifty gates](bytes-of-the-register.md) save among 100, with a floor and without?
3. What does [signing ahead](warrants.md) gain in the night of 200,000 cells?

These were other machines again, and some lacked AVX-512. They seem slower, as founding took 18 s in the first run. The build was 62d4f649d, with no option but the command's own.

The night with a floor and `wan-killed` took 379 s, or 3.0 times the limit, and 55 s after the cut-off, or 2.8 times. It was exact.

| Phase | Half | 90% | Last | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Approval | 20 | 23 | 33 | 39% | 3% | 3% | 55%: the API reads and compiles the job | Not known† |
| Books | 185 | 217 | 321 | 66% | 16% | 3% | 15%: books and stock | 6 slower machines, and 4 waited |
| The rest of the stock | 264.7 | 264.7 | 265.9 | 62% | 21% | | 16%: lots | 1 slower machine, and 9 waited |
| Until the cut-off | 324.0 | 324.0 | 324.0 | 2% | | | 93%: the last book | |
| Seal | 324.2 | 324.3 | 324.3 | 28% | 3% | | 68%: the log and openings | They waited |
| Evaluation | 378.6 | 378.7 | 378.8 | 25% | 12% | 5% | 51%: openings; 7%: stock | 2 slower machines, and 4 waited |
| Certificate | 379.4 | 379.4 | 379.4 | 9% | | 2% | 89%: signatures | Most waited |

| Night | After the cut-off, s | In all, s | The mean node sent, GB | The largest node's memory; disk, GiB | The target: s; GB |
| --- | --- | --- | --- | --- | --- |
| With a floor and `wan-killed` | 55 | 379 | 17.0, and the busiest 18.7 | 4.7; 8.8 | 600; 22. The goal of 16.5 GB is missed |
| With no floor | About 37 | About 400 | **Not known** | | 600; 30 |
| 200,000 cells, the first and the third of three nights | 2.57; 2.70 | 26 | 0.94 | | 2.8. The goal of 2.4 s is missed |
| The same with `wan-faulty`, once | 4.44 | 45 | | | 4.6, as the worst of three. The goal of 4.0 s is missed |

- **Every bank had its receipt in both long nights.** In the second, the last came within 30 s of the 90th. In the first, one bank was still 104 s behind, so the tail is bounded and not gone.
- **The night with no floor was certified, but not checked.** Our own time limit ended the lab while it collected the results. Its times are read from the lab's lines of progress.
- **We lost the first host's reports,** since we gave the machines back before we saw that they had not been copied. The figures here are those that it had printed, so the second of the three short nights is not known.
- A node used 643 s of CPU, where the last table's used 503. Chores took 204 s of that. We cannot tell how much is the machines and how much the build.

| What stands in the way now | The measurement |
| --- | --- |
| **The processors, before the cut-off** | 643 s of CPU are 161 s on four cores, and the tunnels come on top. In the books' phase a node uses 2.5 cores and sends only 61 of 123 MB/s. No bank had a receipt in the first 135 s of the night with no floor |
| **One step at a time, after it** | Nodes wait for openings for half of the evaluation. With 33 dead, every step needs the slowest of the rest. Several steps in flight need disk that a narrowed window lacks |
| **The slowest bank's book** | The lab held the cut-off for 56 s for it |
