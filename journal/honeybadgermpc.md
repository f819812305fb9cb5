# Where HoneyBadgerMPC's cost lies

It has been said of HoneyBadgerMPC that each dealer computes commitments and messages for all n parties alone, so that its work and
its message size are the limit. Whether that was so decided whether we could keep commitments to shares.

## Method

HoneyBadgerMPC at its commit `423bbf4`, with Python 3.7 and the scalar field of BLS12-381. All n parties ran in one process
with no network delay, on a loaded AMD EPYC virtual machine. Every message was serialised as its transport does, and
counted. Most figures are single runs, and CPU times varied by 1.5 times between repeats. Byte counts repeated exactly. The
pairing library's binding was moved to a newer PyO3, with its arithmetic unchanged.

## Batched sharing, one honest dealer

| n | Dealer's time for each secret | One commitment | One evaluation proof | Dealer sends for each secret | All send |
| --- | --- | --- | --- | --- | --- |
| 4 | 1.5 ms | 0.23 ms | 0.19 ms | 1.7 KB | 3.1 KB |
| 16 | 22 ms | 0.78 ms | 1.1 ms | 8.5 KB | 19.8 KB |
| 31 | 110 ms | 1.5 ms | 2.9 ms | 17 KB | 41.8 KB |
| 100 | 1,800 ms | 5 ms | 18 ms | 57 KB | 147 KB |

From n = 16 on, bytes were counted with the proofs replaced by a fixed point of the same size, to reach a large batch.

At n = 100 commitments take 0.3% of the dealer's time. 99% goes to one KZG evaluation proof for each pair of secret and
receiver, and most of that to polynomial division in Python. The dealer's bytes are only 39% of the traffic. Its triple
refinement then yields 17 triples from 300 shared secrets, or 1 from 201 with t dealers absent.

## Why we chose otherwise

That was right about bytes and wrong about the part. The bottleneck is work for each share, multiplied by a low
yield. So a [dealing](dealing.md) does public-key work once for each batch, and products come from kings.
