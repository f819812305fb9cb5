# What liars cost

## The problem

100 banks × 5,000 cells with 33 mixed liars should take at most twice the fault-free time. At 743c7c8 it took 5.9 times as
long at level `cells` and 4.3 times at `groups`. Every run was exact.

## What we tried

Commit a91d372 has three changes: a dealer disperses after one second for a party that acks nothing at all; the lots after
a first failure no longer make four times the shortfall; and bulk data has parity. Both commits ran alternately on one
32-core machine. Cells give the median of three totals, with the range.

| Level | Scenario | 743c7c8 | a91d372 |
| --- | --- | --- | --- |
| `cells` | `wan` | 14.2 (12.9–15.4) s | 12.6 (12.4–12.8) s |
| `cells` | `wan-liars` | 84 (79–90) s | 54 (50–75) s |
| `groups` | `wan` | 49 (42–49) s | 43 (41–44) s |
| `groups` | `wan-liars` | 215 (206–229) s | 228 (224–258) s |

The host was noisier during the earlier commit's runs, so the fault-free gains prove nothing. `cells` gained a third.
`groups` gained nothing, though we had expected about twice the fault-free time there.

## Where the time goes

At level `cells` on 650c94c, one run each: 13 s without faults, 58 s with all 33 liars, 34 s with the four equivocators
telling another lie, and 33 s with only those four.

- **Forks slow the log.** A forked slot is neither taken nor skipped directly, so its round waits for an anchor. The first
  trip through the log took 7 s instead of 1.5. The period for which a forker is ignored starts at 2 s, so it gets five
  chances in the first minute.
- **Dispersal and complaints add trips.** Each party that withholds its ack costs every dealer a blob, and every holder a vote.
- **The lab waits for liars.** Before the cut-off it gives them half as long again as the honest banks took.
- **At `groups` the first lots are spoilt.** A few wrong members reach nearly every king, so the stock is made twice, each
  time through the slowed log. On one machine, dispersal also competes for the processors.

## Taking turns

Lone liars cannot block a night, since kings pick members at random: with one liar a turn it ended after 80 s and three turns,
and the other 30 never lied. So the test now uses 11 teams of three. All 33 were then caught in 536 s, and the next night took
38 s. Liars that keep their turns for later nights would spread that cost over those nights. Nothing shows that 11 teams are
the worst case.

## Not built

- Dealt degree-2t masks, with which a king could correct a few wrong answers instead of losing its slice. Liars cost far more than
  a fifth of preprocessing, so this is the next thing to try. Its audit would have to open dealers' sharings.
- A faster-growing period for forkers, or one blob and one vote for all of a dealing's dispersals.
