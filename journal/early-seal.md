# Sealing one trip early

> **Since then.** The lead is the [lower quartile](five-hops.md#every-hop) of the trips, and [at most 0.9 s](#clocks-that-differ). A dead or lying bank's book [no longer holds it off](faulty-nights.md).

## The problem

A night took twelve to fourteen hops after its cut-off, and every part was near its floor. The first three only ordered the votes that the cut-off had come: 1.1 s of 3.7 among 16 banks on the standard WAN.
A hop waits 0.283 s for the last sender of a quorum, or 0.40 s with t dead. So only fewer hops help. The floor for the seal is zero, since a timed cut-off is known ahead.

## The rule

A member casts `Early` one trip before a timed cut-off. A quorum of those seals, unless a bank's or filer's book or a fold is pending, the night is late, or somebody has voted to extend it. Then the usual votes seal, as before.
`Seal` counts as `Early`, and `Unseal` withdraws both.

An ack names a dealing that the log has ordered. So a book that is not pending when the early votes are ordered has no ack, and its acks would have followed the usual votes.

## What it gains

`lab night --generate 5000 --banks 16`, release builds, on a shared 32-core machine at a load of 10 to 17. The runs of each scenario took turns, beside those of the others, with new data in each, and all were exact. Figures are seconds after the cut-off.
One binary gives all four rows: a manual cut-off has no early seal, and a first night nobody who is [ready to sign](signing-ahead.md).

| | Run | `wan` | Floor | `wan-killed` | Floor |
| --- | --- | --- | --- | --- | --- |
| Neither | Manual, first night | 3.67, 3.67, 3.67 | 3.40 | 5.02, 5.04, 5.02 | 4.8 |
| The early seal alone | Timed, first night | 2.57, 2.60, 2.58 | 2.55 | 3.50, 3.48, 3.48 | 3.6 |
| Signing ahead alone | Manual, second night | 2.93, 2.88, 2.78 | 2.55 | 4.27, 4.28, 4.25 | 4.0 |
| Both | Timed, second night | 1.75, 1.76, 1.75 | 1.70 | 2.73, 3.21, 2.73 | 2.8 |

Among 16 banks a hop with t dead takes a little under 0.40 s, so some runs beat that floor. The early seal gains 1.1 s, and 1.5 s with t killed at the cut-off, whose votes have left by then. In the run of 3.21 s the seal came 0.5 s after the cut-off, which was not traced.
With both, one run each: `wan-faulty` 2.14, `wan-crisis` 2.56, and `wan-crashed` 3.04.

## The lead

| Lead | The seal lands after the cut-off | |
| --- | --- | --- |
| The shortest of the member's last 16 trips, at most 1 s | 0.19 to 0.36 s | Built first. Nights with both took 1.97, 2.13 and 2.24 s, at a load of over 130. "Cap the early vote's lead at 0.8 s" replaced it |
| 0.85 s for all | 0.00 to 0.06 s | On a quick network it would turn books away that are in time |
| The median trip, at most 1 s | Before it, by about 0.15 s | It gains that much, by leaving out books that the usual seal counts |
| **The shortest, at most 0.8 s** | 0.05 to 0.09 s | Chosen |

We expected each member's own trip to be its best lead. But the nearest quorum measured 0.82 s and the five others 1.1 s, so those voted first, and the seal took a whole hop more than with one lead for all.
Probably their blocks completed the round without some near members' blocks, whose votes then needed a later commit. That was not traced.
The cap makes the leads equal, and it is fitted to the standard WAN. On a network with half those delays the hop may come back, at half the price. Members could agree on a lead in the ledger, which did not seem worth a vote.

## Clocks that differ

Among 100 machines, the seal took a fourth hop in nine nights of eleven. It came 0.41 to 0.50 s after the cut-off, in place of 0.16. We had blamed [slow machines or short leads](five-hops.md#every-hop), and had missed a cause.
The nodes' logs of eight nights showed that 8 to 28 members had made their block of that round with no vote, a few milliseconds before their vote was due. The same members did so night after night, and more of them as time went on.
So the machines' clocks had drifted apart by more than the 50 ms that the nearest member's block takes. That block started the round, and everybody answered it at once. In one of those nights the log was still running, to the same effect.

| Option | Verdict |
| --- | --- |
| Set the clocks better | Banks' clocks will differ by as much |
| A member that is woken without a vote always lingers | It slows every lone vote, and bears only as much skew as it lingers |
| Let the vote ride in any block from a second before the cut-off | The seal could land before the cut-off although nobody lies |
| **The engine tells the log that a vote is coming, and the next block waits for it** | Chosen. No vote comes sooner, so no rule changes. The notice is a quarter of the lead, and the log never waits over 0.4 s |

In the log's simulator, among 31 with the nearest clock 120 ms ahead, a seal takes 1.11 s without the wait and 0.90 s with it. With equal clocks it takes 0.89 s.
Unequal leads now matter less too, so the cap went from 0.8 to 0.9 s, which is what three hops take. That gains 0.1 s by itself (calculated).

**That cured one cause of two.** Among 100 machines again, every member's vote was in the first block, in all four nights that were logged. Yet seven nights of ten ended after 2.88 to 3.24 s, in place of 2.51 to 2.65. Where we looked, those had still taken the fourth hop.
About a quarter of *all* rounds were ordered a round late there. The first step waits for exactly a quorum, so one quick author whose block is 50 ms late is enough, and those machines often stood still for longer.

| Tried in the log's simulator | Result |
| --- | --- |
| Linger for a third of a round, in place of a sixth | Worse. A healthy seal among 31 took 1.21 s in one seed of two, and three tests of latency failed. It draws in authors that are [just inside its limit](log-commit-rule.md) |
| Also linger while further parents would let the block certify a quick author's slot | No gain. Among 61, with a fifth of all blocks up to 80 ms late, five seals of 16 took four hops, against six |

What might remove it is a first step that waits for a few more authors than a quorum, and can skip a late one at once. That changes the commit rule, and was not tried.

## What it costs

Liars can lengthen the trips and then let the seal through at once. So a night may close up to 0.9 s early, and the promise now says a second. One pending book, or one vote to extend, forces the usual seal and no more.

## Not worth building

| Idea | Why not |
| --- | --- |
| Seal early whatever is pending | It drops books that a quorum had saved by the cut-off |
| Evaluate before the seal, with a spare stock | It doubles the stock, and one late book forces the usual path. A liar can file one every night |
| Send the first step early, encrypted | It saves at most one hop, and keys for two sets of books under one mask would leak |

## The lab

Terms name their time before anybody knows how long filing takes. A generous guess would waste minutes, or miss under faults. At first `--timed` named one 12 s ahead, and the banks extended it until the lab was ready.
Rules that need a distant cut-off, such as refills, then never ran, and a run failed if a starved machine cast an extension 6 s late. Now the terms name a distant time, and the lab puts its engines' clocks forward.
