# Charging a peer for the work that it causes

**Problem.** In a review by a model, one member's long lists of requests froze a peer's engine, a round of junk votes cost every
ledger 227 ms, and false repairs could cost each node 270 GB (the last calculated).

| Work | Rejected | Chosen |
| --- | --- | --- |
| Taking messages in | Charging measured time: on a busy host it charges honest peers for being preempted | A weight from the length, known before decoding. A peer over its share is parked with its permits |
| Repeats, and dealing again | A fixed rate for each peer: one honest laggard would wait 17 s a lot (calculated) | One budget, given to whoever has had the least. A lone laggard gets all of it |
| Votes | Counting only refused votes: cycling approvals are accepted, and as dear | An allowance for each author and commit. An honest party that runs out casts the rest again |
| Repairs | Tying them to a logged loss: a liar logs one at will. A cap on open ones: liars would keep the places | A cap on those being *dealt*, which honest parties alone finish, with the least repaired party first |
| Parts of a document | Its length in the verdict, whose encoding is frozen | Drop the largest while they exceed two answers, and lengthen the turns |

The caps hid because the simulator never reached them, so `Limits::tiny` now shrinks them. With three liars of ten,
`unserved-dispersals` and `junk-votes` each take at most twice the fault-free night in virtual time.

On real processes over the standard WAN, with 5 liars among 16 banks and 10,000 cells, every night was exact. These are
single runs of a debug build on a heavily loaded machine.

| Lie | Total | Sent per node | Peak memory |
| --- | --- | --- | --- |
| None | 16.7 s | 59 MiB | 269 MiB |
| `unserved-dispersals` | 35.1 s | 119 MiB | 291 MiB |
| `heavy-requests` | 29.0 s | 108 MiB | 498 MiB |
| `junk-votes` | 21.9 s | 76 MiB | 304 MiB |

The first is 2.1 times the fault-free night. Those liars also withhold their acks, which on a first night forces a
dispersal in nearly every dealing.
