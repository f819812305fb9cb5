# Stock in a ring, in one stage

> **Since then.** The single stage holds. Products again leave ahead of the log, and a dealer is [paced by its link](pacing-the-stock.md)
> rather than by its acks.

## The problem

The default night needs about 8 million items: digits with their tables, and power tuples. Their products have up to four
factors. The design made them in two stages, each a reduction by a king. On the standard WAN a hop takes 0.3 s and a trip
through the log 1.4 s, and a stage costs one of each, as the log must fix a king's products before anyone builds on them.

## One stage

Once the king has published z = a·b + r, the product a·b·c is z·c − r·c, and r·c can be reduced beside z. So a leaf of four
bits takes 11 products, the same as in two stages: two pairs, and nine across {a0, a1, r01} × {a2, a3, r23}. Powers chain in the
same way. The king publishes each a², and everyone takes the inverse root.

A digit that is too large must be dropped. The design opened that test in a round of its own. Here the test is multiplied by a
random factor with one more triple, inside the check's two openings. That costs 1.6% more bytes (calculated) and saves a trip and
a hop. It also removes a trap: nothing is opened through the king, so there is no second version for it to ask for. The drops are
a sparse bitmap in the verdict, so slices need no spares of their own.

A lot takes five trips (deal, ack, name the products, post the check, verdict) and about seven hops.

## Where the cost is

`RAYON_NUM_THREADS=1 cargo run --release -p tidewater-sharing --example lot` does one party's work on the default night's four
lots among 100. The machine was overloaded, so the times are perhaps twice what they should be.

| Step | MB sent | ms of one core |
| --- | --- | --- |
| Deal, and check the others' dealings | 269 | 1,010 |
| Extract | | 420 |
| Answer for the products, and decode as king | 139, with the check's | 480 |
| Send the products, and hash the others' | 193 | 540 |
| Answer for the check | | 1,840 |
| Make the candidates | | 560 |
| Check, and keep the items | About 35 (calculated) | 410 |

The check's answer is the dearest step, because it extends every factor through 128 rows. Half as many rows would send about 30 MB
more. Making all kings' masks in one matrix product cut the products' answer from 1,190 ms to 330. Both answers used to run on the
engine's thread, one king at a time, and now use every core.

## Not built

All figures are calculated, for the default night among 100.

| Idea | Gain | Why not |
| --- | --- | --- |
| A check in two rounds | At most 40 MB | It adds a trip and two hops, 2 s |
| Publishing fewer of a leaf's products | About 20 MB | The pairs' products must be public anyway, and fragments would no longer be of one blob |
| Extending a factor once for all its products | 16 MB, and about 1 s of CPU | Every run of claims would have to fill whole columns |
| Hashing the weights without the log | One trip | A king could ask two groups of parties under two sets of weights, with one mask |
| Votes that name the absent before a lot opens | 1.4 s with crashed banks | Another kind of vote |

## What went wrong

- **Two missing dealers of 100 shrank a lot to a tenth.** The check's mask has a fixed size, and no longer fitted what was extracted,
  unless the slices were small enough to need fewer rows. The night then made its stock twice: 40 s and 1,210 MB on 100 machines,
  against 27 s and 952 MB once it was mended. No small test showed it, as small slices have few rows. Lots are now planned for three
  numbers of dealers, and a test runs the default night's sizes among 100 in the ledger alone.
- **Fetching products ahead of the log** kept up to 190 MB waiting in memory for a trip. The check's answers take about as long as the
  fetch, so it gained little, and is gone.
- **Peak memory is not all live data.** With 7 banks the peak was 952, 857, 842 and 765 MiB when the allocator kept freed memory for
  10 s, 1 s, 0.2 s and not at all. CPU rose from 11.3 s to 15.5 s in the same order. Those are single runs on an overloaded machine.

Pacing a dealer by its acks, holding products and answers for less time, and the allocator's default delay together took the peak of the
default night among 10 banks from 938 to 769 MiB, in one run each.
