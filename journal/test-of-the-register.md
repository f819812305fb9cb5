# A test of the register's night

> **Since then.** Open repairs are [bounded in another way](reserve-of-long-books.md#repairs).

A model that wrote none of this code read parts of [long books](long-books-in-pieces.md) and [screens](screens.md), and ran two series on real nodes. The machine was starved, so no time is given.

## The reading

| Claim | Verdict |
| --- | --- |
| Two places for hearings are enough | It holds. Liars can fill both, and a victim's one long hearing can then wait behind an incomplete book's. But the cut-off removes every incomplete book with its complaints, and a complete one is judged from its blob. So a cheat may be convicted only after the seal, and is then exposed |
| The cap of t+4 corrections | It holds. A bank has one pending input at most, so four places always turn over |
| `Cx::fetch` takes only the named peer's answer | It is right. Two hearings of one dealing share a request |
| The reserved disk holds whatever t members do | **It did not, in two ways.** See below |
| A wide window gives its disk back | It holds, and a new attempt has new masks. Two liars can use it once in a night to have the stock made again after the cut-off, by a cheat and a late complaint. That costs only time |
| The head start | It holds. What a machine wants can now fall at a count, but it always covers every move until the next, and the ledger's total only rises. The order of gates follows from the plan and opened flags alone |
| The changed tests of long books | They are as strict. The tally of 0 in `a_sealed_long_book_is_judged_...` only shows that its snare works, but the test still demands the conviction and the victim's result with no repair |

**A restored node saved other members' Δ whole.** It regains each lost fragment by rebuilding the blob, and then kept the blob too. Each member whose Δ were dispersed for 100 books would have cost it 7 GiB of a register's night. It now keeps only the fragment. It still downloads every such blob.

**Open repairs are not bounded by two.** Only two lots are dealt at once, but a lot stays until its owner ends it. Each has up to three Δ on every disk, and its masks in memory. That is known issue 160. No fix was tried.

| Way out | What speaks against it |
| --- | --- |
| Reserve for t lots | It takes 7 to 13 GiB more, so the register would not fit a disk of 32 GiB |
| Allow only two open lots | Two liars would then block every repair |
| Let t+1 members end the oldest lot after a wait | The wait must outlast an honest repair, which downloads n Δ. A party that needs t repairs would sit out the liars' waits for each |
| Keep only the extracted masks, and those on the disk | It leaves one Δ for each liar and no memory. The fragments would stay, as laggards need them. This looks best |

## The series

Both had four members, `--cold`, a floor, a publisher and a reader of the groups' nets, and ran by `schedule set`, `publish` and `night`. Catalogues and books were in random order, with one giant group. Books had ties, and a cent to either side, at limits, at the floor and at an index of a quarter.
A checker in plain integers compared every row of the banks' and the reader's tables, and the report's breaches and positions. `verify` passed for each.

| Series | Night | Result |
| --- | --- | --- |
| 34,001 groups, 45,000 cells, two filers | Ties; Python's frame has its empty flags as `NA` | Exact |
| | No breach and no notable group, twice; then an empty disk and `recover` | Exact, and the breaches' positions came back |
| | Every book at its bound, and an old disk after the cut-off | Exact |
| | A member replaced, and nearly every group held | Exact |
| 199,991 groups, 319,990 cells, `group_limit` above and below the cells' sum | Ties, a correction, and a publication while the night is open | Exact |
| 200,011 groups, of which 20 are not reviewed | Books at their bound, a node killed twice before the cut-off, and an empty disk after it | Exact |

A node that lost its disk before the result had no positions for that night, as the manual says. The manual did not say that cells which are not reviewed come last in a result, and now does.

## Not tried

Seven nodes, liars, the level `alerts`, and filers with the long text. Both kills of the dealer came after its book was accepted, so only the simulator restarts a dealer in the middle of its pieces. The runs were of a build from before the window's narrowing, and their window borrowed nothing.

## A second test, with optimised builds

Another model later ran these on one machine. Other work gave its 32 cores a load of 60 to 430, and a whole run got about four of them. Each row is one run.
Every row of every result equalled the lab's cleartext, and also that of a separate checker in Python's integers.

### The whole catalogue among seven banks

The books were those of `lab generate --banks 7 --cells 4000000 --register-shaped 1000000 --seed 1`. Both nights ran with `--cold`, and with no delay or loss.

| Night | Mean load | After the cut-off, s | Sent, GB | CPU, s | Memory, MiB | Disk, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, healthy, as measured earlier | | 1,617 | 51 | 1,562 | | |
| Healthy, with no floor, and the nodes' folders in memory | 188 | 553 | 18.7 | 422 | 4,383 | 5,632 |
| With a floor and `--lean`. One bank deals inconsistently, and another's disk is emptied after its receipt | 209 | 300 | 12.4 | 287 | 3,279 | 2,269 |

The healthy night takes about a third of the time and the bytes, and 27% of the CPU. The liar was convicted and left out.

### Seven of sixteen are lost

That is the share of 45 among 100. Sixteen lean banks ran 320,000 cells in 80,000 groups, cold and with a floor, so with screens and pieces. Seven were killed in the evaluation, and two of those came back after 60 and 90 s.
The night stalled, and ended after the second had returned. So did one of 240,000 cells, in which `status` named the missing members throughout.

The simulator had such a test, but its books were too short for pieces. It now has both, and asserts so.

### Other registers

All had identifiers and rows in random order, ties and a cent to either side at limits, at the floor and at the indices, and ran with `--timed --scenario wan`. The cold ones had a floor.
Each figure is estimated / measured. The estimate of bytes is that of `explain`, with the night's own counts of flags.

| Banks, cells, groups | Register | Sent, MB | Memory, MiB | A healthy disk, MiB |
| --- | --- | --- | --- | --- |
| 7; 400,000; 210,000, cold | The long text | 1,110 / 1,112 | 1,486 / 1,280 | 793 / 787 |
| 4; 600,000; 60,000, cold | One group has nine cells in ten | 1,140 / 978 | 1,430 / 1,364 | 1,041 / 924 |
| 5; 300,000; 75,000, cold | Every book at its bound, and limits of up to 100 billion | 704 / 681 | **1,365 / 964** | 632 / 621 |
| 7; 200,000; 50,000, cold | A giant group, three filers, and every book at its bound, with nearly all of it in the same cell | 960 / 950 | **1,584 / 864** | 779 / 778 |
| 4; 1,000,000; 250,000, cold | Six filers, and the long text | 2,150 / 2,322 | **2,940 / 2,122** | 2,021 / 1,873 |
| 4; 250,000; one, warm | Every book at its bound | 501 / 496 | 757 / 858 | 537 / 482 |
| 6; 100,000; 25,000, warm | | 1,300 / 1,211 | **1,543 / 1,095** | 1,332 / 1,123 |
| 7; 1,600,000; 400,000, cold | The lab's, with no floor, delay or loss | 6,340 / 6,366 | 2,368 / 2,414 | **2,653 / 3,538** |
| 7; 4,000,000; 1,000,000, cold | The same | 15,600 / 18,711 | 5,277 / 4,383 | **3,358 / 5,632** |

The night with six filers took 217 s in all and 64 s after the cut-off, at a load of 320. Its packets had 60 MB.

Bytes are within a quarter everywhere. The figures in bold are not, or only just.

- **Memory is up to 83% too high.** The estimate is for a night in which every flag is 1, and in which filers come while all lots are in the making. Approval goes by it, so we left it.
- **`explain` gave only the reserve for faults as the disk,** which is four times the peak of the smaller cold nights. It now gives the lab's estimate of a healthy run too.
- **The longest cold nights take more disk than that estimate, and the last more than its reserve of 4,950 MiB.** That is known issue 169. The seven nodes peaked at 4,729 to 5,632 MiB. The disk grew throughout the cells' alerts, and fell after them.
  We suspect the fragments of spent lots, which stay for a GiB of stock and are large among few banks. Their allowance was fitted before the gates changed. We did not list the disk at its peak, and fitted no new figure to one run.

### The simulator

The check of masks ends without a word where it cannot follow a screen. It now counts the screened nights that it has followed to their end, and the repairs in pieces that it has compared, and tests require both.
Every mix must reach screens and pieces, but for `refills`, whose nights are warm, and `whole`, which has no pieces. The mix `keys` drew no screens, and now does.
