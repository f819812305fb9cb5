# Liars that stay under the log's thresholds, and far laggards

A review by a model found these. Figures are virtual time in the log's tests, unless it says otherwise.

## A wait that doubled

A party ignores forkers, so it needs every honest block of a round. One that jumps never makes its block, and the party then
waited to pardon. That wait doubled with each offence. After 300 s of old forks shown to one party, the next vote took 221 s.

The wait is now always 2 s, and only the sentence doubles, up to a cap. A party also builds on forkers at once if t+1 others
have, since those blocks are then in the history anyway. I did not make every pardon last for one block only: a restored party
that is needed for the quorum would then cost 2 s in every round of its sentence.

## Pledges outlived restores

A pledge counts for 16 rounds, and an idle log makes none. So two restores a day apart and one liar could order a parcel that
nobody had. A party whose disk was behind now runs 16 rounds before it has caught up, which is about 5 s on the WAN (calculated).

Doing that at every start would also cover a lost block that only liars ever saw. It would add those 5 s to every restart,
for a case that needs a crash in the middle of one broadcast and a restore, so I did not.

## Parcels with one honest holder

Every commit waited for a fetch. The median honest vote at n = 16, against 0.98 s with parcels sent to all:

| | 1 honest holder | 4 | 6 |
|---|---|---|---|
| Before, as the review measured it | 2.04 s | | |
| Booked three rounds ahead, or fetched on many pledges | 1.54 s | | |
| **And up to four requests to a peer at once** | **1.11 s** | **1.04 s** | **1.03 s** |

| Option | Verdict |
|---|---|
| Order only on a quorum of pledges | A hostile scheduler can keep the order to t+1 honest authors, so an honest parcel could starve. |
| Fetch whatever has t+1 pledges in the DAG | A liar gives each honest party another parcel, and has 2t+1 times its ration fetched without any being ordered. |
| Charge each thin parcel a whole step's ration | Honest parcels are thin whenever liars pledge nothing, and would then go one in a step. |
| **Book in the order, and deliver later** | Kept. The ration that was there already bounds what is fetched. |

## The ration

A liar could put 160 kB in each round. It now gets 1 MiB, and 4 KiB a round besides the 1 KiB in its block. There are two counts.
The order's is the same everywhere. Each party also counts what it pledges, because a liar can have parcels saved that it never lets be ordered.

In a small crisis night of 100 real banks, no honest one used a tenth of it. So filers set the rate. The links take about 80 full books a second, each of which draws an ack and perhaps a hold: 11 kB a second by weight (calculated).
The ration gives 13 kB a second on the WAN, and the blocks 3 more.

## Laggards

| | Before | After |
|---|---|---|
| A snapshot of 16 MB from 2.5 s away, due every 16 rounds | Not within 60 s | 12 s |
| 1 MB, with one due twice a second | Not within 60 s | 11 s |
| 2.5 s away and short of blocks in every round: rounds behind after a minute | 160 of 274 | At most 17 |

The last row is my explanation of two far banks among 256 that fell minutes behind, scaled down. A pull brings 512 KiB, which is one to four rounds at
that size, and ten are made in its round trip. Any steady gap will do. One source is a link between two far banks, which needs up to 12 s to come up and
was given up after 12. It now gets 20. I did not run 256 banks.

| Option for keeping a snapshot | Verdict |
|---|---|
| Each party puts off its own pruning while it is asked | Parties with different horizons can disagree on a block whose parent lies between them. A liar could tell only some that it lags, and stall those. |
| Keep old snapshots and blocks apart, only to serve them | The laggard then meets such blocks itself, and needs the signatures of every snapshot on its way. |
| **Put the next snapshot off in the order** | Kept. All parties rest on the same one, and none is made in vain. It costs a byte in each block. |

Liars can always claim to lag. A party then keeps up to 65,536 blocks and their parcels, which is about 140 MB if they also fill their rations (calculated).
Their forks come on top of that, as the [second reading](review-of-patient-liars.md) found.

| Option for blocks | Verdict |
|---|---|
| List waiting blocks as held, so that answers are small | A liar's blocks with bad signatures would be found one round for each round trip. |
| Answers in several parts | One peer's share of work is 0.5 MiB a second at 256, about what the log makes. |
| **Stretches from many peers** | Kept, beside the pulls, which alone must be exact. |

## On real processes

22 banks of 10,000 cells on the standard WAN, with 7 liars, three nights in a row, on one overloaded machine. Every result was exact.

| Seconds in all, and after the cut-off | First night | Third night | Named |
|---|---|---|---|
| Healthy | 27, 3.8 | 27, 4.0 | |
| `patient-forks` | 43, 5.0 | 38, 4.3 | As forkers |
| `forced-snapshots` | 42, 4.0 | 41, 4.6 | As rationed |
| `tiny-parcels` | 43, 5.0 | 34, 3.8 | No: it cannot be told from a bad link |
| `junk-votes` | 36, 3.9 | 23, 4.4 | As rationed |

Under `forced-snapshots`, a bank 2.5 s away that had been down for 45 s had its result 39 s after its restart, and had filed on the way. After an hour of `patient-forks` in the simulator, a vote took 1.4 s.
