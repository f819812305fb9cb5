# Headers, and dispersal for those who do not ack

> **Since then.** Headers and dispersal hold. [Pacing the stock](pacing-the-stock.md) has changed how a thin bank deals and waits, and whom
> dealers seed.

**Problem.** A header holds t+1 values of every check polynomial. In the ring it is 44 kB at 100 banks, and was
calculated at 217 KiB at 250, past the log's limit on a vote. Also, shares left only after the log had ordered their
header, and liars could fill the one window in which parties fetched dispersed fragments.

## Where the header goes

| Option | Verdict |
| --- | --- |
| A blob, erasure-coded | Every party needs all of it anyway, and availability would cost a vote of its own |
| Digest in the log; an ack says "I keep the header" | Chosen. A quorum of acks gives t+1 honest keepers, with no new vote or trip |
| Acks that name the digest, cast before it is ordered | Saves a trip only where the transfer is shorter than one. It makes each ack 40 bytes longer. Not built |

The vote is now under 160 bytes for any roster. Header and Δ are asked of all dealers ahead, by *slot* (a version, or a
lot), and served as soon as they exist, so the transfer overlaps the first trip. A draft that the log does not name
is no lie, and is asked for again by id.

The ledger no longer checks the proof of knowledge; receivers do. Headers stay on disk while their dealing is in the
ledger, so a cold session's disk still grows with them.

With 100 banks filing at once on 100 machines, the slowest receipt fell from 21 s to 7.2 s (9.8 s under a profiler). The
ring's shorter shares landed at the same time, so that gain is not this change's alone.

**Sending shares as they are computed was not built.** At the default level one thread takes 0.49 s to deal and 0.15 s
to check. Weights hash a whole section, and the first section is 86% of the bytes, so at most about 0.4 CPU-s, or 0.1 s
on four cores, could overlap the transfer (calculated). At level `cells` it would be about 0.25 s.

## Dispersal

A window for each dealer, as a review by a model proposed, would have done. But t blobs a dealing also cost t requests and t votes
from each party: 330,000 votes a lot at 100 banks with 33 holdouts (calculated). One request now brings all of a
dealing's fragments and one vote vouches for them, so there is no window left to fill.

The dealer used to wait as long again as the quorum had taken, which doubles the receipt of a bank on a thin link. It
now waits until no ack has come for one trip and half the dispersal's cost. With 33 mixed faults at 100 banks, receipts
still took 27 s. We put that down to banks that died as the night opened, and to slow trips. Silence on a link now seeds
such a party, or starts its dispersal before the quorum. That has not been measured at 100 banks.

## Thin uplinks

A bank's book has its own lane, dropped answers are withdrawn, and no lot is dealt onto a backlog of 3 s. Among 25
banks with 40,000 cells and 8 faults, two banks at 20 Mbit/s had their receipts in 10 s, against 5.4 s for the rest.
We considered keeping a slow bank out of lots by comparing rates, and dropped it: peers' rates are their own word.

## Turns

A want used to name one peer, so a lot cost n wants on every turn. One want now names all dealers, and a turn looks only
at dealings for which something has come. At 40 banks and 20,000 cells, `perf` put the engine's own code and its maps at
8% of 1.8 CPU-s a node. A general scheme that skips any task whose inputs have not changed was designed and not needed.

## Seeding those that are behind in the log

With 33 of 100 banks keeping private chains, a night on 100 machines took 69 s against 27, and each node sent 2.0 GB against 0.95. The log itself was fine. But those banks' acks
were ordered late, so every dealer dispersed their shares, at three times the bytes.

A dealer now seeds the parties whose newest block is more than three rounds old. We first thought of seeding those whose approval had not been ordered. But a session opens at a quorum of
approvals, so in a healthy night every dealer would seed the same 33 far banks, and the rest would receive half as much again.

That brought the last honest receipt from 27 to 9 s, but the night only to 64.5 s. The liars' own votes still queued in the log, and with that mended it took 53.8 s.

A liar that behaves until the dealings are made escapes this. It then costs what `unserved-dispersals` does, which was 1.9 times a healthy night.
