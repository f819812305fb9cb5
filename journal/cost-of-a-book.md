# What a book costs a member

> **Since then.** [A later entry](cost-of-a-fold.md#memory) found why a second night peaks higher.

Written by a model. Figures are for 100 members and 200,000 cells.

## The problem

[Spot checks](spot-checks.md) and [packing](packed-folds.md) had never been profiled on real nodes. On 100 machines of four cores, one more book cost a member 16 ms, where we aimed at 8.
The check took about 10 of that, and the transport 4. A night without filers took 19.7 s of CPU a node, and up to 980 MiB.

## The argument counted false columns twice

We set out to make the linear test's kernel quicker, and asked first why it ran at all eight spots. The bound let a false answer pass at every false column. But the code's test fails at those, unless its own answer is false too,
and then that test alone catches the cheat. So a spot passes with 1/2 + D/2M and not 1/2 + D/M, and the linear test only has to beat 2D/M. [The security model](../docs/internals/security.md#the-proof) has the cases, and [a second model](proof-check.md) checked them.

| At 2^-101 for each hash | Spots, M | For each member | For the linear test | Packet |
| --- | --- | --- | --- | --- |
| Before: M = 16·D | 22,680 | 8 | 8 | 19.0 MB |
| M = 5.5·D (calculated) | 7,560 | 8 | 5 | 19.0 MB |
| **M = 10·D** | 13,440 | 7 | 3 | 17.5 MB |

On 20 Mbit/s the smaller packet saves 0.6 s, and the shortest code would have saved about 0.3. The proven bound is the same. But it is now tight: the best lie that we know passes a spot with 11/20, where it had 17/32.

## What each change gained

`cargo run --release -p tidewater-sharing --example proof`, or `lot`, on one thread of a Xeon guest with a load of 150 to 250. Variants ran side by side, and times are of the CPU. Each cell has the least and the most of three runs, or the only one.
Rows were measured at different loads, so compare only within one.

| Change | What | Without it | With it |
| --- | --- | --- | --- |
| The shorter code | Dealing | 2.3 to 2.8 s | 1.8 to 2.1 s |
| The linear test at 3 spots of 7 | A member's check | 8.2 to 8.4 ms | 7.1 to 7.7 ms |
| Long arrays' weights are worked out where they are read | The same | 7.8 to 8.6 ms | The same |
| Subsets' weights are negated back, so they have 5 bytes and not 8 | The same | 7.6 to 8.0 ms | The same |
| Their bytes are added as a wrapped sum and a mean | That kernel's samples, for each of the matrix kernel's | 1.49 | 1.18 |
| A lot's check weighs its rows by a matrix. With it, cheaper inner products, and views that allocate nothing | A night's answers for those checks | 2.6 s | 1.2 s |
| Its rows lie in the middle of its nodes | The same | 0.93 s | 0.68 s |

The kernel for subsets gained nothing until a macro unrolled its loops. All together, side by side, the check went from 10.0 to 11.0 ms down to 7.2 or 7.3.
Among 16 it went from 40 to 56 ms down to 24 or 25. It had been as dear there as the old proof's, which is probably why [a node's CPU had not fallen](small-books-measured.md).

**Bookkeeping's [tenth](cost-of-bookkeeping.md) was not signatures.** Every turn of the engine renewed 198 wants for records, and looked at 99 waiting requests. Those functions had 4% of a node's samples, and allocated besides. A turn now passes over them until something comes. That was not timed by itself.

On 100 machines, a steep rush cost a member 20.4 ms and 505 kB a book, folds included. With the first four changes of the table, and others to the filers' path, a longer one cost 15.4 ms and 460 kB. Those were different machines.

## The roofline

This core does about 4.8 billion vector instructions a second when its twin is idle.

| A member's work for a book | Amount | At that rate | Share of the check |
| --- | --- | --- | --- |
| The subsets' choices | 11 MB of AES | 0.6 ms, measured | 12% |
| Their weights | 800,000 entries, at 10 instructions | 1.7 ms | 25% |
| Weights against three columns | 1.9 million products | 0.4 ms | 10% |
| The link's weights | 1.2 million | 0.3 ms | 9% |
| The other two tests, the hashes and the key | | About 0.6 ms | 15% |

That is 3.6 ms. The rest adds, copies and wipes. In a rush the network takes 2.8 ms more, the disk 0.9 and the listener 0.8, mostly in the kernel. So 8 ms in all is this design's floor on those machines.

## What lost, or was only calculated

| Idea | Gain | Why not |
| --- | --- | --- |
| Seeded members ask for no slip unless the quorum is late | A third of the slips and checks | Nothing at the peak, where the slowest third skips them already. Each book that needs them would wait about 5 s more |
| The same subsets for each of 24 blocks of an array, with sums for each block | 35% of the check | A slip 15% longer, and a second form of the claim |
| Whole 16-bit products that wrap, beside an 8-bit estimate of their sum | A quarter of the products | Those are only half of the matrix kernel's time |
| "Multiply whole vectors in a loop that tests no lengths" | None, measured | The samples on those tests were waits for something else |
| The curve library's IFMA backend | 5 to 10% of a signature's check, measured | It needs a flag in every build |

## Memory

On 100 machines a node is near its peak within 4 s of the opening. A book is now dealt beside the lots and not before them, so a node holds all their shares at once, and those that come to it wait for the log.
A tagged allocator shows a second peak, when three lots are sealed together. Among 13 members that had 264 MiB of extracted shares, 100 of answers, up to 140 of messages not yet read, and 80 of a lot's dealings.

| Change | Why | Outcome |
| --- | --- | --- |
| The system's allocator is trimmed when a session ends | It kept 86 MiB among 10 members | About 47 stay among four. We thought that this was why a second night peaks higher. It still does |
| A lot's sent shares are dropped while the book is in memory | An ack takes two trips | No gain shown. It was measured only with the first, and with a larger stock |
| A book that is being dealt counts in the pacing of lots | They would wait behind it | Not measured. 20 to 100 MiB, calculated |
| "Extract one lot a turn" | Answers would leave, and be read, in between | 739 MiB against 736 among seven. Reverted |

The largest node had 901 and 980 MiB in two nights before. With the first two changes and the larger stock it had 847 to 1,035 in five first nights, and 1,022 and 1,082 in two healthy second ones. We aimed at 717, and at most 1,024.
The lab opens its second night a second after the first result. The first's reports and records are then still being made, which is our present guess at the difference.
