# A proof that is checked at spots

> **Since then.** The code is [shorter, and the linear test takes fewer spots](cost-of-a-book.md). That changed the sizes and times here.

## Problem

The exact proof of the gross made a book six times as large. Of its 10.3 MB, the program reads 1.7. The rest were values that only the claims need, and the
[old proof](input-proofs.md) shared them all. A filer uploaded 688 MB, and a hundred machines cleared 400 books where they had cleared 2,000.

## Options

For 100 members and 200,000 cells. Each cell is a filer's packet in MB, and then a member's MB for one book. Only the first row and the last were built. The others were calculated.

| | Nobody absent | 33 absent | Why not |
| --- | --- | --- | --- |
| Share everything | 688, 7.3 | 688, 10.7 | |
| Pack everything | 23, 0.37 | 688, 10.7 | Liars get the old cost back for free. Subset sums cross the slots, so it needs most of the chosen proof anyway |
| A STARK, and pack the rest | 9, 0.99 | 139, 3.0 | Plonky3 0.4.2 took 12.9 s and 2.3 GB for the gross alone, with no link to shares. Its proof had 849 kB |
| A lattice cipher, and spots | 29, 0.44 | 29, 0.51 | A new assumption, and four times the products after the cut-off |
| 32 bytes a cell | 474, 5.0 | 474, 7.4 | It saves a third |
| **Spots, and pack the rest** | **19, 0.39** | **126, 2.0** | |

The chosen proof is Ligero's, with its queries divided among the members. It adds no assumption, and no proof is ever opened. Its price: a book over its bound is now absent and not
`out-of-range`, and short books among few members got dearer. Four members and 2,000 cells took 0.7 MB, and now take 1.0.

Built, the packet has 19.03 MB, or 125.97 unpacked, and a slip 276.6 kB. The calculation said 274, since it let paths share their upper nodes. Whole paths give every slip one length.

## Where the code left the first design

**The spots are whole cosets of the places.** The design took powers of one generator, and skipped those that are places. With cosets no spot can be a place, and X^K − 1 is one number on each.
M is rounded up from 21,888 to 22,680. Modulo 2^61−1 the points lie in a subgroup of order 90,090, so one table of powers serves each prime.

**Three small matrices encode, and not two.** Each step takes remainders modulo X^m − a. That is 34 products for a value, where two steps took 75. The same recursion interpolates, and skips what a few scattered spots do not need.

**The dealer never holds the code**, which has 295 MB. It works out the 800 opened columns again. That takes 15% of its time, and the whole process peaks at 134 MB, where the old dealer took 781.

**The linear answer needs one coset, and not two.** A row is cut into blocks of K coefficients, and the weights' values at the places are known. So each base takes two transforms in place of three.

**The dealer does not run n whole checks.** A fault is no adversary. A false column fails the code's test, which is cheap, and a false answer fails at nearly every spot of every member. So every slip gets its digests, its paths and the code's
test, and slips with four mixes in all get every test. A fault passes once in p².

**Each group of 16 spots tests one blend of a member's linear answers.** The design costed q passes over the weights. There are r·q, which among four members is 434 and not 62. Our first thought was to give each answer a share of the spots. That is unsound: a cheat can hash until
six of a member's seven mixes are lucky, and hash again for the nine spots that remain. A blend that is drawn with the spots adds 1/p to its group's chance in that same hash. It costs at most a spot or so: q went from 62 to 63. With one mix, as among 100, nothing changes.

## What each change gained

`cargo run --release -p tidewater-sharing --example proof`, on one core of a shared Xeon guest at 2.1 GHz. One binary's time moved by up to 1.5 times with the host's load, so small differences mean little.

| Change | What | Before | After |
| --- | --- | --- | --- |
| A division made for 65521, sums kept in registers, and transposing by vectors. These were timed together | Dealing | 3.5 s | 2.5 s |
| Of that, transposing | Share of the profile | 5.4% | 2.3% |
| The code's test alone for most slips | The dealer's check | 557 ms | 211 ms |
| Blends | A member's check among four | 327 ms | 55 ms. A quicker backward pass gave about 75 of that gain |
| Answers evaluated by a matrix, with 100 powers of a spot and not 2,208 | That step of a check | 0.60 ms | About 0.3 ms |
| No padding of a matrix to threes of rows | Dealing | 1.89 s | 1.73 s |
| The same, and weights in batches of 64 rows | Weights against columns | 3.4 ms | 2.5 ms |
| Lagrange weights kept for each coset | That step | 0.63 ms | 0.03 ms |
| Columns padded to 4 kB for BLAKE3 | Share of single compressions | 3.0% | 1.9% |

One lost. "Work out the opened columns a batch of rows at a time" keeps that step in the cache. It took 415 ms against 357, in a run whose other steps were about as much slower. The wrong guess was that the step waits for memory.

## The roofline

This core does 4.8 billion `vpdpwssd` a second. A product of two values of four digits takes 10 of those for 16 lanes. Wide rows add about 40% to a transform.

| Step | Multiplications | At that rate | Measured |
| --- | --- | --- | --- |
| Both trees | 980 million | 0.20 s, and 0.06 to hash | 0.68 s |
| The opened columns | 470 million | 0.10 s | 0.27 s |
| The answers | 580 million | 0.12 s | 0.60 s |
| A member's weights against its 8 columns | 5.1 million | 1.1 ms | 2.5 ms |

With a dozen columns, a matrix takes two more instructions for every three products, to load, reduce and store. The allocator's wiping takes 7% of all time.

These are the least and the most of our runs on that host.

| | The old proof | Now | We aimed at |
| --- | --- | --- | --- |
| A filer deals and checks | 2.2 to 2.7 s | 1.9 to 2.7 s | 1.5 s |
| A member checks its shares and its slip | 44 to 60 ms | 11 to 14 ms | 5 ms, and at most 10 |
| The same among 16 members, and among 4 | | 41 and 56 ms | |
| A carrier mixes and hashes all answers | | 10 to 12 ms | 13 ms |

The first two miss. The aims came from kernels that were timed alone, on a core where the old check took 35 ms. Of a member's 11 ms, 6 are [the backward pass](claims-over-arrays.md), 2.5 the columns, and 1 the link's weights.
A book of 40,000 cells stays in the cache, and costs about 30% less for each cell. So that is the most that streaming the weights could gain.

## What is open

- Only models have read the argument. [The security model](../docs/internals/security.md#the-proof) says which steps are unproven.
- A fault in a column that nobody opens harms no member, and the dealer cannot see it. An undo would then have another root, so that filer could not correct that book. Encoding twice would find it, for a third more time.
- Of 40 planted faults, five first failed no test. Four do now. The fifth draws the second tree's blinding from the public challenge alone, which no test of outputs can tell.
