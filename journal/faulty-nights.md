# Faulty nights after the cut-off

> No book is forgone since 0.5.0: see [acting-ahead](acting-ahead.md).

## The problem

On 100 machines a healthy night ended 2.17 s after its cut-off. `wan-faulty` took 5.00 s, `wan-crisis` 4.97 and `wan-killed` 4.51, once each. These are the median node's seconds, from all the nodes' logs.
A hop takes about 0.35 s with the first two's faults, and 0.41 s with t dead.

| | Hops needed | `wan-faulty` | `wan-crisis` | `wan-killed` |
| --- | --- | --- | --- | --- |
| The seal | 0 to 1 | 1.49 | 1.85 | 0.2 |
| The evaluation, which takes 1.82 when healthy | 5 | 2.72 | 2.34 | 3.53 |
| A quorum says that it has the outcome, and then signs | 2 | 0.77 | 0.76 | 0.78 |

With the bytes' 0.35 s, the floor is about 3.1 s for the first two and 3.5 for the last. The third row is at its floor.

## A book that will never count

A bank that had died while it dealt, and liars with a false proof or no header, each left a book pending. So there was no [early seal](early-seal.md).

| Option | Verdict |
| --- | --- |
| Pass any book that has not moved for a while | A thin link's acks come in a burst at the end, which could fall in the last second |
| Drop such a book before the cut-off | A bank that comes back must deal it again |
| Pass a book that t+1 members without an ack give up | A half-dealt book has about 60 acks, and too few of the other 40 live |
| One member whose ack is needed gives it up | A liar could take the wait from every pending book |
| **t+1 forgo it, with or without an ack, and it needs the ack of one of them** | Built |

A member forgoes a book with its early vote, if the bank's link is down or no good slip has come for 5 s. It then holds its ack until the cut-off, so the usual seal would not count that book either.
That is the price: such a bank must be back up to 0.8 s sooner than before. A liar that sends good slips and keeps its book incomplete still forces the usual seal.

In the simulator among 16, three seeds sealed 0.38 to 0.49 s after the cut-off when healthy, the same with a forgone book, and 1.39 to 1.53 s with a pending one.
In the lab, `wan-liars` among 22 with 2,000 cells sealed after 0.63 s in place of 2.51, and ended after 3.12 s in place of 5.24. Those two ran once, side by side, on 32 cores at a load of 540, which lengthens the trip that is saved.

## Rows that never come

In `wan-faulty` ten members stop at or after the cut-off, and three more send no rows. A wide step had three to six spare senders, and lost six on average. So about half of the receivers asked again, and the third hop took up to 1.06 s.
In `wan-killed` the first step lost a third of its 42 senders, and took two hops for one.

| Option | Costs a healthy night among 100, calculated | Verdict |
| --- | --- | --- |
| Eleven spares always | 0.13 s | No |
| **As many spares as members have failed already, up to t/3** | Nothing | Built |
| **Enough for t deaths in the first four steps, where that adds under 35 ms** | About 0.03 s | Built |

In the tests of `online/senders.rs`, each takes the receivers that lack rows from most of 100 to none. That should save about 0.4 s in either night. **Neither was timed:** among 31 or fewer, the three spares that a step always has are t/3 already.

`wan-killed` lost another 0.85 s in its fourth hop, where over half of the receivers had one sender's message about a round trip late. With t dead nothing can stand in. We did not find the cause.

## Restarts

The lab reported 34 s and 150 s from a restart to the result. We looked for a hang, but those banks were back long before the cut-off, and had the result with all others. Banks that started after the result had it in 1.1 to 4.9 s. The lab now counts from when there is one.

The same logs showed a real wait. Five of 13 restarted nodes took 15 to 25 s to vote again, and most others 4 to 8. The log's simulator took 2 to 3 s in every case, until we delayed one block.
A party that the order has left out drops its own parent, as that may be baggage. A newcomer has been left out, so its [fence](fences.md) was in no later block's history, and was lost if the next overtook it. It then waited 16 rounds.
It now keeps its parent for six rounds after its fence. The nodes' logs name no blocks, so that this caused those five waits is inferred.

## Waits that stay

- **Wipes night after night.** A recorded history seemed to hang. It held the cut-off for a node that had used up its ration of repairs, and so gets its shares only at the seal. A ration that allowed such wipes would let 33 liars cost each node about 16 GB a night.
- **The simulator's slow cold night** takes three rounds of lots, of 350 to 400 s each, since a message takes up to 7.5 s. Its eight runs end 1,400 to 1,490 s after the last fault, of the 1,800 allowed. One more round would use that up.

These ran in a debug build, on six cores of a machine at a load of 100 to 370. All of the lab's runs were exact.

| | Without | With | |
| --- | --- | --- | --- |
| Pauses in 40 layers among 25, after a timed cut-off | 13.7, 13.3 s | 17.0, 16.7 s | 24% and 26% more. The floor is 24% |
| `take-turns` among 16, 2,000 cells, in all | 17.5, 17.1 s | 43.8, 44.4 s | 2.5 and 2.6 times |
| The same among 31 | 20.8, 23.3 s | 101, 131, 97 s | Over 4 times. A node's CPU rose from 1.9 s to 10 or 11, which alone fills those cores for over 50 s |
| 1,000 [parked nights](resting-sessions.md) beside one of 100 layers | 0.31 to 0.38 s | 0.58 to 0.84 s | Five fewer walks in each turn gained nothing that showed. The profile is flat |

After the last liar of `take-turns` is named, kings that were busy with audits are still left out of lots, so further small lots follow.
