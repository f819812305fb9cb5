# The bytes of the register's night

Marks: **(m)** is measured, **(c)** is calculated, and **(e)** is the estimate of `explain`. Unless a line says otherwise, figures are for one of 100 members, with 4,000,000 cells in 1,000,000 groups.

## The problem

With a floor the mean node sent 21.3 GB and the busiest 23.5, against a goal of 16.5. With no floor the mean was 33.2, against a must of 30 (m). Bytes are also that night's time, disk and CPU.
`explain` said 17.0 GB for the first, so a fifth of the bytes were not understood.

## The account

A node logs each answer that it serves, with `TIDEWATER_LOG=info,tidewater_protocol::context::serving=trace`. We added those up by kind, for seven banks at 160,000 cells in 40,000 groups with no floor (m). The machine's load was about 130.

| MB that a node served to others | Mean | Least | Most |
| --- | --- | --- | --- |
| Shares of lots | 498 | 498 | 498 |
| Kings' products | 309 | 283 | 314 |
| Answers to kings | 256 | 213 | 277 |
| Shares of lots that were dispersed, as an ack came late | 78 | 0 | 252 |
| The openings of lots' checks | 57 | 1 | 111 |
| The evaluation's openings | 59 | 26 | 84 |
| Books, with their slips | 18 | 18 | 18 |
| **In all, with the small kinds** | **1,279** | **1,107** | **1,496** |
| On the wire, with frames, parity and the log | 1,356 | 1,181 | 1,537 |

That showed three things.

- **The busiest node is a near one.** Receivers take an opening's rows from the peers that they wait for anyway, so the nearest sends twice the mean and the farthest nothing. A dealer that gives up on a late ack first also pays for the dispersal. Everything else is even.
- **The wire adds 6%.** We had assumed 10.
- **The first twelve lots were planned for five dealers,** since the sure stock fitted one round. That cost two thirds more of their dealings, although a night with screens makes further rounds anyway.

The same kinds can be counted among 100 (c). A product costs 3.12 elements: 1.03 for its pad, 0.21 for the zeros, 0.69 for the answers, 0.99 for the king's result, and 0.20 for the check.

| GB, with a floor | Before |
| --- | --- |
| Books, of 38 digits for a group and its four cells | 5.1 |
| Stock for the cells' alerts | 9.2 |
| Stock for the groups, where the screens pass | 1.2 |
| Head starts that no flag calls for | 0.6 |
| Spare items | 0.3 |
| The evaluation's openings, and the log | 0.6 |
| Frames and parity | 1.2 |
| **Counted** | **18.2** |
| The rest of what was measured | 3.1 |

We have not seen that rest by kind among 100. By the table above it is what slow members cost: dispersed shares, lots that are planned for fewer dealers, and slices that come too late.

## What we built

A cold plan is *thrifty*: it spends layers to save bytes. No warm plan changes. Nor does a cold one that has no screens and makes all its stock ahead, since users feel only its layers.

| Change | Before | After | Saves with a floor, GB | With none |
| --- | --- | --- | --- | --- |
| **The deep window,** for an alert (e) | 2,890 B | 2,250 B | 2.6 | 2.6 |
| **Narrow leaves** in that window (e) | 2,250 B | 1,990 B | 1.0 | 1.0 |
| The same in other comparisons, and their head starts (e) | | | 0.5 | 1.4 |
| **The groups' nets from the cells' totals,** in a book's digits | 38 | 34 | 0.6 | 0.6 |
| **Lifting a flag** to eight digits (e) | 1,080 B | 340 B | 0.1 | 0.7 |
| **The whole night** (e) | | | 20.0 to 15.2 | 29.5 to 23.2 |

The third row is what the others leave of the last. The estimates before the changes are 6 and 11% below what was measured, so we expect about 16.2 and 25.5 GB.

**The deep window.** We had meant to bring back the window of three rounds, which would have saved 2.2 GB. But the result is opened, so nothing inside the gate needs to be a flag: it is enough that a product is zero.
Flags cost about 12 elements for each leaf and end. A factor for three leaves costs 21. And a look-up tells which end the mask must be compared with, so three products spare the other end's tree.
An alert takes 234 products, counted by their digits, where it took 356. Of those, 144 are the mask's random bits. It takes six rounds in place of two, and opens 25 digits in place of 22.
A step is bounded by its stock too, so two million alerts take 11 steps in place of 9. One thread evaluates them in 0.82 and 0.84 s, where it took 1.0 and 0.91 (m).

**Narrow leaves.** Once a leaf is that cheap to join, its table is the larger cost. Four bits take 11 products, and three take 4. So a digit has five leaves and 27 products, in place of four and 44.
The lowest leaf keeps four bits, which the test of the digit's bound reads. A narrower top leaf takes longer steps, so a window's limit falls from 2.01 to 1.88 billion cents. A comparison keeps a wide top digit where its range has no room.

**The nets.** A group's net is the sum of its cells' nets, which the members have anyway. Its range rests on the proof of the book's whole gross.

**The lift.** `select(widely_held, 2, 4)` needs a flag at eight digits, and a widening took all 16 bits of its mask at that precision. A flag needs only the lowest and the highest.

**Lots.** A cold night with screens no longer plans its first round for only a quorum of dealers. Among 100 the register never did, as its stock takes many rounds.

**The estimate** now counts each kind of message as above, and the head starts. One factor is fitted: a tenth more on books and lots, for slow members. Warm nights and the yardstick are within a tenth of what was measured (e, m).

## Among seven banks

These are `lab night --cold --timed --scenario wan --banks 7 --generate 160000 --register-shaped 40000 --seed 1`, with optimised builds and no floor. Each row is one run, and each was exact (m).
The machine's 32 cores had a load of 130 to 340 from other work, so the elapsed times say little.

| Build | The mean node sent, MB | The busiest | CPU, s | Memory; disk, MiB | After the cut-off, s |
| --- | --- | --- | --- | --- | --- |
| Before | 1,356 | 1,537 | 18.4 | 1,372; 1,195 | 27.6 |
| With the deep window, narrow leaves and the nets | 1,125 | 1,213 | 17.2 | 1,142; 983 | 18.8 |
| And the first lots planned for all dealers | 951 | 1,124 | 14.6 | 954; 745 | 16.8 |

The target is 1,350 MB for each, and the goal 1,200. By kind, the gates took 215 MB off the lots and added 12 to the evaluation's openings. The nets took 1.2 MB off the books, and the lots' plan 167 off their shares.
The lift does nothing here, as the short text widens no flag. That register shows 2,387 nets and 1,530 sums of squares.

A night of that size in which every cell is in breach and every group is shown was exact too, with `--lean`. The mean node sent 2,158 MB and the busiest 2,375, where `explain` gives 2.4 GB. It took 35 s of CPU, and 113 s after the cut-off (m).

## Planted faults

Each was compiled in, and switched on by itself.

| Fault | Caught by |
| --- | --- |
| A round's products share one triple. Its factors share one mask. So do the two high digits | `what_is_opened_is_uniform_…` and `each_round_of_a_deep_window_…`, all three |
| The norm has a square in place of g | `no_alert_is_missed_…` |
| A tie in the lowest leaf does not decide. A leaf counts as inside before the ends have parted. An interval that wraps takes the wrong end | `every_leaf_decides_some_alerts`, all three |
| A lift ignores the mask's highest bit | `every_flag_is_lifted_under_every_digit` |

The tests in `masks.rs` also plant a known and a reused entry in each kind of item, on every run. The simulator's reruns cover a cold night with the deep window.

## What lost

None of these was built.

| Idea | Why not |
| --- | --- |
| Share the gross in four digits, and widen it behind `notable` | Widening costs about 3.3 kB a group, and four digits of the books 0.6. It saves 0.3 GB where 9% are notable, and one liar turns that into a loss of 2.7. It also moves bytes to after the cut-off, and among seven banks it never pays (c) |
| Leaves of two bits | The tables save 30 elements a digit, and the joins cost over 40 more (c) |
| Fewer random bits at a high precision | They are 60% of an alert. But a mask with p known values for each digit needs equations of degree p in all, so 16 squares are the least |
| Test the two low digits first, and the high ones for whole blocks of cells | A block's test is exact only with several repetitions, which cost what it saves. One test for the whole night would show whether any net is huge |
| Banks supply the top digit of their amounts | The carries among 100 banks need a second digit and a range test, which cost what the mask saves (c) |
| One mask for the three products that pick an end | 0.7% of an alert, for one more kind of item |
| Twice as many rows in a lot's check | 3% of the stock's bytes, for twice the check's arithmetic. The processors are as tight as the link |
| Spread the checks' openings evenly, to spare the nearest nodes | Each of four hops in a lot would wait for the farthest peer |
| Limits for 16 million cells | A request's body, a file, a proposal and a publication are each bounded at 256 MiB, and those bounds also limit what a stranger or a liar can make a node hold |
| Smaller head starts with no floor, where 1.1 GB go unused (e) | A register that shows more than the lab's would wait 10 s for a lot. The last night's counts are the right guess |

## A second reading

A model that wrote none of this read the deep window, the narrow leaves, the lift and the nets from the cells, with their tests and the argument in the security model. It ran nothing, and found no fault.
Every value that the window opens before the last has a fresh mask of its own, and the last is zero or a uniform unit. The lift's two cases are exact for D = 0 and D = p − 1. Whether a plan is thrifty follows from its job and the number of banks, so all members agree on it.
It did not check the recipe of the lift's item, or the estimate of bytes.
