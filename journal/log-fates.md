# Skipping a slot as fast as taking it

## The problem

On 100 machines, one bank began to fork at the cut-off and two were killed, all among the nearest 67. The seal took 4.6 s
where a healthy one takes 0.9. `seal_times` in the log's tests reproduces that in virtual time, and takes the faults apart.

Seconds from the cut-off until the last party has ordered a quorum of seal votes, at n = 100, worst of three seeds:

| | Healthy | 2 killed | 1 forks | Both | 33 killed |
|---|---|---|---|---|---|
| The [first rule](log-commit-rule.md) | 0.91 | 1.58 | 3.90 | 3.98 | 2.21 |
| Blocks back a fate, and certificates bind | 0.91 | 1.28 | 1.72 | 1.81 | 1.36 |
| And a block's forked parent is guessed | 0.91 | 1.28 | 1.35 | 1.43 | 1.36 |
| **And a fork that a pull found is shown to all** | **0.91** | **1.28** | **1.24** | **1.31** | **1.36** |

So it was the forker. Half the next round supported each twin, and after that nobody supported either. No rule could skip
the slot, because it was in everyone's history. It waited eleven hops for its anchor, and every vote waited behind it.
The deaths cost two hops, as a skip needed round r+4.

## Options

| Option | Verdict |
|---|---|
| Skip when a quorum of round r+4 have seen both twins | Unsafe. One ratification may exist in round r+2, and an anchor that has it takes the block. |
| Skip when a quorum of round r+1 miss the slot | It denies late support. With it, a block of round r+2 can rule the skip out only if all its parents support the slot, so every slow block would need its anchor. |
| Let an anchor take only on t+1 ratifications | Not safe either: t of a quorum's ratifiers can hide theirs behind forks. |
| Seal outside the log, on a quorum's signatures | Not built. One hop is safe only with all n, and it would help no other vote. |
| **Make a skip a fate like any other, with its own certificate** | Kept. |

The last is the usual two-phase vote, repeated in every round and read off the graph: back a fate, certify what a quorum
backs, and be bound by a certificate. I first thought that a block must carry the highest certificate in its whole history.
Its own and its parents' are enough, since two rounds after a decision every block certifies it by itself.

The first rule's proof of progress needs late support, which an early skip denies. I tried to prove progress with early
skips, and the count leaves as few as two honest slots that must be taken. So *patience* is a parameter of the question.
Anchors are asked about with the full one, which keeps the old proof. So is a whole round whose first step took nothing.

Counting only the slots that the order waits for also did away with four rounds of tallies for every block.

## The floor

A hop is 0.30 s with three of the nearest gone, and 0.42 s with 33 dead. A forked slot needs four hops: the twins, the split
round, a round that backs the skip, and one that certifies it. With two deaths the quick no longer make a quorum of seal
votes, so the second step is needed, which is also four hops. The rest is one linger of 50 ms for the dead.

Ranking a few spares with the quick could bring the deaths alone to three hops. Blocks do not say who comes 68th, and the
case with a forker would gain nothing, so I left it.

## How patient to be

I first gave the quick a patience of 1, so that a dead slot cost nothing. A quick block that missed half the next round then split it, and could go on to its anchor.
Real machines have such hiccups under load. So I added noise to the model: each party, as sender and as receiver, is slow in a sixth of all 200 ms spans.

Seconds for a vote at n = 40, as median, 90th and 99th percentile:

| | Slow by up to 150 ms | Up to 400 ms |
|---|---|---|
| The first rule | 1.52, 1.71, 1.81 | 1.82, 2.17, 2.42 |
| Patience 1 | 1.49, 1.84, 2.14 | 1.88, 3.25, 4.60 |
| Patience 2 | 1.52, 1.71, 1.81 | 1.80, 2.14, 2.41 |
| **Patience 2, or 1 for a block that lacks t/2 of the quick** | **1.52, 1.71, 1.81** | **1.80, 2.16, 2.52** |

A patience of 2 costs the seal nothing after a few deaths, as it needs the second step then anyway. It would cost a hop after many, which the last row wins back.
What a block backs without a certificate may be any function of its history, so agreement does not depend on this.

## Is it right?

A script tried every graph around one forked slot, for n = 4 to 7 and 10 and each patience, with liars that make every block
they can. No two fates hold, and no anchor can differ from one that does. It catches a certificate or a decision one short of a
quorum, t+1 liars, a block that ignores its parents' certificates, and one that prefers them to its own.

The old test on random graphs hardly reached the anchor any more: it gave 6 answers in 900 runs. A new one draws each round again
until the slot stays open, and tries every block of round r+6 as the anchor. It catches five faults that I planted, of which the
old test caught two. [A second model](review-of-patient-liars.md), which had written none of it, read the code against the argument and ran a search of its own, with any choice of free backing. That is no proof.
