# Where the engine's time goes

> **Since then.** The skipping of decided lots, the stripes and the spacing of turns hold. The profiles are of the first release, whose
> pairwise key exchanges and allocator are gone.

## Problem

A multiplication seemed to get dearer with the volume: 0.40 µs of CPU at 50 million and 0.48 at 500 million, with 25%
more wall time. A night of 2,000,000 cells cost 0.61 µs against 0.37 at 200,000. And at 100 parties the engine alone used
the whole node's goal of 1 µs.

All figures are from `perf record -e cpu-clock` or the lab's report, one run each, on a 32-core virtual machine at a load
average of 60 to 400. Data folders were in memory unless it says otherwise. Wall times there mean little, and CPU times of one
build differ by a tenth or more, so we compared parts of one profile where we could.

## Against the volume

There were three causes, and the one that we had suspected was the smallest.

**The night: the first touch of memory.** With 7 banks the engines gave 3,928 samples at 200,000 cells and 57,656 at
2,000,000. Of the latter, 20,784 were the kernel clearing new pages, which the small run hardly showed. The rest is 9.4
times the small run. Clearing costs roughly 1.3 s a GB here, probably because the host must back the page first. So the
arithmetic is linear, and the cure is a lower peak.

**The cold circuit's wall time: very likely the disk.** On a real disk, four nodes write 10.1 GB for 50 million
multiplications. The original 12.8 and 160 s are thus 790 and 630 MB/s, on a disk that sustains about 530. Checkpoint
fragments are a quarter of those bytes at any volume. Keeping them until the certificate costs space and one deletion, and no time per step.

**Its CPU: rescans.** We cut the profile of `lab circuit --banks 4 --cold --multiplications 500000000 --layers 400` into five
parts of equal arithmetic. *Bookkeeping* is the samples in maps, iterators, encoding and the protocol crate.

| Samples, by fifth | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Bookkeeping at 729a5e3 | 336 | 370 | 410 | 459 | 652 |
| Bookkeeping now | 271 | 319 | 280 | 282 | 322 |
| Whole engine at 729a5e3 | 11,513 | 12,034 | 11,389 | 11,448 | 12,156 |
| Whole engine now | 9,079 | 8,744 | 8,956 | 9,019 | 9,881 |

The last fifth includes deleting the fragments. The growth was only 3% of the engine, but it was quadratic, and a lot has 25
times as many entries at 100 parties. The whole node now costs 0.42 µs at 50 million and 0.39 at 500 million.

Dropping spent lots from the ledger would be simplest, but a laggard needs their headers to replay. Instead the ledger
marks its oldest undecided lot, and turns start there. Whatever must see everything runs in a *review*, spaced in proportion
to the ledger's size. A snapshot still copies the whole ledger every 128 rounds: about 330 KB a lot at 100 parties, by calculation.

## At 100 parties

`lab circuit --banks 100 --multiplications 5000000 --layers 4 --scenario wan` at 729a5e3, as shares of the engine's 4.9 s:

| Part | Share | What was done |
| --- | --- | --- |
| New pages | 29% | Dealings are checked and extracted in stripes. A blob is encoded without holding the others' fragments |
| Field kernels | 14% | [A kernel for processors without IFMA](matrix-kernel.md#without-ifma) |
| Curve | 9% | A member remembers a slice's exchanges, and its king prefers the same members for the check |
| BLAKE3 | 7% | Nothing |
| Copies | 5% | Saved shares and a bundle's factors are read where they lie |
| AES | 5% | One code generation unit |
| Scans on every turn | 4% | Held inputs are skipped, and turns are spaced |
| Erasure code | 1.3% | Nothing |

| The same run | Engine s | Samples | New pages | The rest | Of which the curve |
| --- | --- | --- | --- | --- | --- |
| At 729a5e3 | 4.9 | 36,889 | 10,800 | 26,089 | 3,262 |
| Stripes, AES and scans, with [shared masks](shared-masks.md) | 3.6 | 23,275 | 1,981 | 21,294 | 4,313 |
| Also remembered exchanges, and fewer copies | 3.6 | 28,105 | 10,385 | 17,720 | 2,201 |

The three peaks of memory were alike, so the cost of new pages seems to depend on the host's state more than on us. Shared masks
came at the same time, and part of the first gain is theirs.

Half of the AES samples were in `try_from_fn` and a closure: the library's loads had not been inlined. With one code generation
unit for `algebra`, drawing an element of F61 fell from 1.2–1.4 ns to 0.65–0.86.

## Memory

A counting allocator showed 481 MiB live at the peak of making stock, of which 381 were the Δ of lots being dealt, and 562
during evaluation, of which 197 were [resident slices](resident-lots.md) (10 banks, 25 million). The process held 150 to 200 MiB more.

| 7 banks, 30 million in 24 layers, WAN | Peak MiB | Engine s |
| --- | --- | --- |
| Purging after 10 s, twice | 990, 1,030 | 7.6, 9.2 |
| After 3 s | 931 | 10.5 |
| After 1 s | 953 | 8.8 |
| No huge pages | 1,022 | 9.4 |
| **10 s, with no resident slices in a large full stock** (beside the second run above) | 835 | 8.8 |

## Spacing turns: not shown to help

A node with a spare core takes a turn for almost every message, so the driver now waits 32 times the cost of an idle turn, and 5 ms
at most. We could not reproduce that load. One of 64 nodes at a raised priority used 1.77 s without spacing and 1.84 with it,
but its starved peers sent in bursts, and it slept only 80 times a second. It stays because it bounds the cost of a trickle.

## Wrong guesses

- That encoding products and checkpoints again was a main cost. The code and all hashing together were 8%.
- That the night's slow receipts were arithmetic. At 100 banks and 20,000 cells the engine uses 0.8 s for the whole night.
- That the allocator's settings would lower the peak. They moved it by 6% or less.
