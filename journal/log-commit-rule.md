# The log's commit rule

> **Since then.** The rule for a slot's fate has been [replaced](log-fates.md), so dead and forked slots cost less than this says. The steps,
> the ranking and the coin are as described here.

## The problem

A batch of preprocessing makes about six trips through the log, so its latency multiplies. The target was 2.5 s from
vote to commit at n = 100, with one-way delays of 50 to 400 ms and 1% loss. A round waits for the 67th fastest sender:
about 0.29 s with nobody dead, and at least 0.4 s with 33 dead. The plan was a six-round wave with a leader elected by
the coin. On paper that is six rounds, plus the wait for one's next block, plus a round or two to get into a leader's
history: over 3 s with 33 dead.

## What I tried

Two ideas came from writing out the safety argument.

1. The six rounds are needed only against the worst scheduler. If "support" means that a block is the *only* one of its
   slot in one's history, a certificate in any round rules out rivals in all later ones. So a slot can be taken in round
   r+2, with r+5 as the last chance.
2. Then the coin need not choose which slots count. Every slot can be decided, and the coin only picks the anchor for
   those left open. In a calm network it is never combined.

Commit 24bb541 has all variants behind settings. The table gives simulated vote-to-commit time, as median / 99th
percentile, with votes of 100 bytes. At that commit each block was sent twice against loss.

| A round waits for | 0 dead | 33 dead | n = 31, 10 twins |
|---|---|---|---|
| 1 elected leader | 1.86 / 2.24 s | 3.57 / 6.12 s | 2.77 / 5.59 s |
| 4 elected leaders (consecutive parties) | 1.84 / 2.24 s | 3.56 / 6.12 s | |
| All n slots | 1.42 / 1.77 s | 2.94 / 3.62 s | |
| Authors ordered in the last 2 rounds | 1.42 / 1.77 s | 1.89 / 2.56 s | |
| **Authors ordered in the last 3 rounds** | **1.42 / 1.77 s** | **1.89 / 2.56 s** | **2.30 / 5.58 s** |

The leader rows already use the first idea; I did not build the plain wave. They also cost about 3 ms more CPU per
node and round, for the coin. The dead were parties 0 to 32, so four consecutive leaders were mostly all dead or all
alive, and that row undersells scattered leaders. Even so, leaders cannot be known before round r+4.

Waiting for all n slots is slow with dead parties, since a skip takes until r+4. Two and three rounds of memory tied. I
kept three, so that a sender whose blocks are always pointed at one round late can get back in.

I expected deciding every slot to lose under equivocation, since one open slot holds up its round until the anchor.
With twins it was no worse than a leader. It remains the weak side: a liar that times its blocks can hold each round
for about eleven message delays. I did not measure that on the wide-area model.

## Whom the order waits for

Waiting for every author that was lately ordered let one straggler set the pace: it was taken because rounds awaited it,
and awaited because it was taken. And the slowest healthy third cost everyone a fourth round. The seal is on the path
from the cut-off to the result, and needs only a quorum's votes. Its floor is three hops of the 67th fastest sender,
0.85 s.

Simulated seconds from the cut-off until the last party has ordered a quorum of seal votes, at n = 100, for three seeds:

| | Healthy | One party at 900 ms | 33 killed at the cut-off |
|---|---|---|---|
| Await the authors ordered in the last 3 rounds | 1.19 | 1.78 | 2.09 to 2.15 |
| Await those that most blocks point at at once; the next slowest with the next round; linger | 0.93 to 1.26 | 0.93 to 1.26 | 2.75 to 2.83 |
| Two steps a round, and blocks say who came after the first quorum | 0.92 to 1.22 | 0.91 to 1.22 | 2.32 to 2.39 |
| **Favour those that are quick already, and linger only for the living** | **0.91** | **0.91** | **2.15 to 2.21** |

A slot is taken in three hops only if the whole next quorum points at it, so parties linger a little for the quick. I
expected the lags alone to show who those are. But lingering draws in whoever is just inside its limit, and those are
then missed half the time. And a party lingers some rounds before it learns of a change, so each change cost a round
until the ranking favoured its members. Lingering makes a round 306 ms where it was 294. Under steady load the median
vote takes 1.18 s where it took 1.33, and the 99th percentile 1.65 s where it took 1.47.

With 33 killed, their slots are skipped in round r+4: five hops of 0.42 s. An earlier skip would have to deny support
to late honest blocks, on which the proof of progress rests. I left it.

## The scheduler that knows the coin

My first adversary tried to hide every round's leader. It had no teeth: with a coin leaked at once, 81% of leaders
still held, against 72% with the real coin. Hiding one leader forces it to show the last. It also gave a scare, of 13
commits in 160 rounds. That was one party whose requests it never delivered; in a rerun the other three had made 245
commits in 249 rounds.

The present one attacks only every sixth round, which is one chain of anchors, and must deliver in the end. The share
of leaders that held, over 40 attacked rounds:

| Coin known in round | r | r+1 | r+2 | r+3 | r+4 (real) |
|---|---|---|---|---|---|
| n = 4 | 0.15 | 0.78 | 0.90 | 0.80 | 0.85 |
| n = 7 | | 0.65 | 0.72 | 0.75 | 0.78 |

So this scheduler cannot tell r+4 from r+1. It does not equivocate, and the case for r+4 rests on the argument in
`docs/internals/log.md`. With the coin one round sooner I could not show that the safe slots are fixed before it is known.

## Do the tests see a wrong rule?

I planted five bugs in the rule. Random forked graphs caught three: support that ignores forks, and a skip or a
certificate one short of a quorum. They missed an anchor one round early, and taking a block on a single certificate.
A scripted graph now catches both.
