# A catalogue is stored once

What this says of damage was not all true until 0.6.1: see [mending damage](mending-damage.md).

How deposits begin, cross a change of roster and are bounded [has since changed](deposits.md).

## The problem

A register's night left 207 MiB in the archive, of which about 160 were its terms, and so the catalogue again. A publication had it once more. On a disk with 23.5 GiB free, the third night was refused.

A standing order's record held its tables too, and every member stores every bank's records. With a fixed register among 100 banks that is 14 GB on each node, so such an order was refused.

## The archive

| Option | Verdict |
| --- | --- |
| A table of jobs by digest, which proposals name | Not built. A publisher changes some limits every day, so no two jobs are equal. Some twenty places read, serve and mend a proposal as one value |
| A table of axes, maps and parameters by digest | Not built. One new cell changes every one of them. It also needs a migration, and a count of uses that the engine and the API both write |
| **Chunks that the content chooses, inside the store** | Built. No table, signed encoding or reader changes. Counts follow from the lists at the start, so none is stored. An upgrade copies the archive value by value, and so shares an earlier release's terms with no migration |

The cuts are those of the library `fastcdc`, at 256 KiB on average. A night's job has the reviewed cells first and in their order, so nights share all labels whatever the publisher adds. A publication with new cells scattered through it shares
little with the one before. Chunks of 32 KiB would help there, but a year's lists would take 50 MB of memory (calculated), and publications have a cap of their own.

Only public values share chunks. A chunk's digest stays in the index's freed pages, and would let a guess at a secret be tested. So a bank's own order still has one whole copy of its tables.

**The price** is that one bad sector now breaks every night that has that chunk, where it broke one. Fetching any of them from a peer mends all. A bank that has left has no peers, and needs its backup. A new value reads the chunks that it would share, so it never rests on damage that nobody has met.

The first version listed a broken value as present again after a restart. A second reader found that.

## The orders' records

| Option | Verdict |
| --- | --- |
| Only the first bank in the log makes a full record, as for terms by hand | No. That bank may lie, and its record is sealed to its own key |
| The first t+1 do | No. That is 4.7 GB for as long as the banks take to change their orders |
| Unsealed records, whose pieces the store shares | No. Each member would still download 14 GB |
| **Members keep the document that an order names, and say so in the log** | Built, as *deposits*. It is what publications already do. `schedule set` waits for a quorum's word |

A word names the deposit by a number, and not by its digest. Otherwise a liar could clear its order and set it again while honest words were on their way. They would then count for a document that all had dropped, and no node would ever be caught up.

Members now learn an order's long tables before a quorum shares them. Liars can make each node keep such tables, as they can with records, and neither is in a night's reserve. [A second reading](review-of-the-reserve.md) has the bound.

One refusal stays. An order with a publisher may carry tables that it has had before, which review nothing, and which the ledger therefore does not name. Above 2 GiB divided by the members, the order must be set without them.

## Thirty nights

`tests/speed/nights.py` ran three nights among seven banks, with a publisher and a reader of the groups' nets, and then an upgrade. It had a tenth of a register: 400,000 cells in 100,000 groups, cold, in a development build. All alerts were exact, and the upgrade passed.

| MiB | Measured | For a register among 100 (calculated) |
| --- | --- | --- |
| The largest archive after the first night | 23 | 230 |
| What a further night adds | 10.4 | 3,020 for 29 |
| What a further publication adds | 13 | 1,290, by their cap |
| Further banks' records | | 740 |
| What approval asks | | 18,431 |
| In all | | 23,711, of 24,064 |

So they were to fit with 1.5% to spare. A night added half of what it did, and not the fifth that its catalogue suggested. The rest is the outcome, the reader's part, the bank's positions and the changed limits. The publications shared nothing, as each had 40 new cells at random places.

### At the full size

The same script later ran 4,000,000 cells in 1,000,000 groups, with an optimised build, once. The books were those of `lab generate --banks 7 --cells 4000000 --register-shaped 1000000 --seed 1`, and five nodes had their folders in memory. All alerts were exact, and the upgrade passed.

| MiB | Measured | For thirty nights among 100 (calculated) |
| --- | --- | --- |
| The largest archive after the first night; the second; the third | 216; 423; 636 | 216 |
| What a further night adds | 93 | 2,691 for 29 |
| What a further publication adds | 120 | 1,306, by their cap |
| Further banks' records, of 26,166 breaches a night | | 766 |
| What approval asks | | 18,598 |
| In all | | 23,577, of 24,064 |

So they fit with 2.0% to spare, and the run at a tenth was right to within 1%. A bank that holds every cell, or a register with twice the breaches, would not fit thirty nights.

The machine's 32 cores had a load of 108 to 431, and a node got about 0.6 of a core. So its CPU says more than the seconds.

| Step | Seconds | The node's CPU, s | Its memory, MiB | The longest wait of another request, s |
| --- | --- | --- | --- | --- |
| From the approval to all receipts | 309 to 403 | 217 to 247 | 4,896 | 1.8 |
| `night`, from the cut-off | 101 to 161 | 61 to 86 | 5,091 | 5.5 |
| `publish` of a later revision, until it is in force | 77, 76 | 34, 31 | 3,572 | 1.4 |
| `upgrade stage`; the test run and the switch | 24; 97 | | 1,884 | 0.6 |

We did not trace that wait of 5.5 s. The script takes 48 GB of memory and about 4 GB of disk for each node.

## Reading a publication

A profile at a million cells showed most of a check and a review in maps of cells. A check built ten and merged three times. It now builds a map only from the first cell that differs, and merges twice. `schedule review` read the publication twice, and now keeps what it found.

| The node's CPU at a million cells, s, one run each on a starved machine | Before, optimised | After, a development build |
| --- | --- | --- |
| `schedule review` of a second publication | 5.3 | 2.7 |
| `publish` of a new cell, until it is in force | 5.8 | 6.3 |
| `schedule show` | 2.0 | 2.7 |
| `approve` | 5.1 | 5.8 |

The builds differ, so only the review's gain shows. The last two did not change. `approve` is spread over reading the file, and two compilations, as a night is found to be cold by compiling it warm. Much of the time of `publish` can be the pause after an earlier publication, of a second for each MiB.

A profile at four million cells had 17 s of a node's CPU in a first review and the check that follows it. Two parts of that were needless.

| Part | s of CPU | What we did |
| --- | --- | --- |
| Admission put every label in a set, to find one that is there twice | 4.3 | It sorts their hashes, as the catalogue's check does, and builds the set only to name a repeat |
| Each estimate encoded the whole job, to learn its length | 3.5 | A plan counts that once, and copies nothing |
| Decoding the tables | 5.1 | Nothing |
| Merging them with the reviewed ones | 4.8 | Nothing. It is mostly copies of labels, and misses of the cache |

In development builds among four nodes, `schedule review` took 16.2 s of a node's CPU before, in one run, and 9.0 and 10.3 s after. We did not time the two changes apart. An approval admits the job too.
It also decodes and compiles the job within a turn of the engine, which takes about 2.5 s of CPU. Moving that out is no small change, so it stays.
