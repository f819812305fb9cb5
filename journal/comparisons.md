# Comparisons

> **Since then.** An alert with a small limit now takes the [window gate](window-gate.md). The default night has five layers, as it hides more
> totals, and [several steps are in flight](steps-in-flight.md). The general comparison is as described.

## The problem

At the default disclosure level every cell has a secret alert, abs(net) > limit. With 200,000 cells that is nearly all
of the night's preprocessing, and each of its layers is an opening across the WAN.

In 2^127−1 an alert took 127 random bits and 145 squares, all of 16 bytes, in 7 layers. The night sent 4.8 GB a node,
and the machine took 29 steps. A program had one field, so the concentration test's 122 bits set the price of every
62-bit alert, and of every product of two bits inside one.

## What we chose

Shares are taken modulo 65521^j. A party lowers j alone, so each wire has only the digits that its uses need
(`precision.rs`), and everything inside a comparison has one digit.

| Part | Then | Now |
| --- | --- | --- |
| Mask | 127 bits of 16 bytes | 4 digits, of 8, 6, 4 and 2 bytes, each with tables for its four leaves |
| Leaves | 2 bits, by one online square | 4 bits, by a look-up |
| Tree | Radix 2, 5 levels | Radix 4, 2 levels, by testing small sums for zero with powers of a random element |
| Output | One element an alert | 15 alerts an element |

Measured with `examples/costs.rs` at 100 banks and 200,000 cells, on a busy machine, so the times are ranges over runs.

| Default level | 2^127−1 | Ring |
| --- | --- | --- |
| Layers, and steps of 32 MiB | 10, 29 | 6, 6 at first; now 4, 4 |
| The machine after the seal, one thread | 2.1 to 2.5 s | 0.09 to 0.15 s |
| The same, four threads | 1.2 to 1.4 s | 0.04 to 0.10 s |
| Stock held | 1,373 MB (calculated) | 156 MB |
| Opened | About 470 MB (calculated) | 17.4 MB |

The old times include checking the proofs and summing the inputs, which now happen before the seal. The old
night also had no rounding. With the simple circuit for it, the old field took up to 28 layers.

**Roofline.** The machine must read 156 MB of stock once, which is about 15 ms of one core. It takes 6 to 10 times that,
of which page faults are the largest part. That is 2% of the time after the cut-off, so we stopped. A zero test is
one small matrix product and Horner's rule, with no kernel of its own.

## Decisions

- **One gate for all thresholds.** The first design had a two-sided test that fills the ring, and a one-sided one that
  leaves a sixteenth free. But `abs(net) > limit` is just two one-sided tests under one mask, with the same two trees, and
  the net of 256 banks fills only half of four digits. So the two-sided test was never built.
- **No empty interval.** Round the ring an empty interval looks full. Rather than settle those cases apart, a threshold is
  clamped to one past the range, and the interval runs to there. It then always holds at least one value.
- **Equality has its own tree,** which only asks whether any leaf differs: 5 zero tests at four digits, against 36 for two
  inequalities. Most of its cost is still the mask, so `==` is 2.4 kB against 2.6 kB for `>` (calculated).
- **Public values stay integers.** Only shares have a precision. So the cleartext evaluator shares no arithmetic with the
  ring, and thresholds need none.
- **Tasks, not columns, are the unit of parallel work.** A gate runs on at most 1 MiB of stock at a time, so its code is
  sequential and its tables stay in the cache. The price is one more copy of what is opened. That made the yardstick's
  machine slower: 0.30 s before, 0.53 to 0.61 s at first, and 0.42 to 0.45 s with the copies spread over four threads.
- **A flag is widened only if a use needs it.** Logic and counts stay on one digit. A first version had a lift for flags
  and a two-layer widening for other values. A mask digit that comes with its top bit at full precision does both in one
  layer, and needs no tables.
- **A product of two flags takes a square,** since it is (z² − z) / 2 for their sum z. That is 11.5 bytes against 17.7
  (calculated).
- **Division does not pass precision on without end.** The cheap quotient has s digits fewer than its dividend, so 40
  divisions in a loop would have asked over 100 digits of the input. Past 12, the quotient is widened instead.
- **A step's work follows what changed.** The old schedule scanned the whole plan at every step, which made deep programs
  quadratic. Now each node counts its missing operands.

## Two significant digits

| Way | Layers before the output | Sent for an entry of four digits (calculated) |
| --- | --- | --- |
| Compare with every power of ten, then long division | 14 | 87 kB |
| The decimal mask | 3, or 7 with a sign | 21 kB |

The decimal mask publishes its result, so it serves only where `significant` is the whole of an output. It is the one mask
that is not exactly uniform.

## From six layers to four

On 100 machines a hop took 0.335 s, and the cells need only four layers. The other two came from 2,000 groups: the
concentration test (a square, a mask, three levels and the output) and the rounding (a mask, three levels, a product and
the output).

We first took radix 4 as a limit, since a second stage of products gives only fourth powers. That was wrong. If the king
publishes z_k = ρ·r_(k−1) + r_k, each pad r_k is a polynomial of degree k in ρ with public coefficients. So one stage
gives powers of any degree, at one product each, and a join of d runs costs about d²/2 products.

| Step | Layers | Stock | Opened in each layer, kB |
| --- | --- | --- | --- |
| Radix 4 everywhere | 6 | 156.1 MB | 1,700, 12,460, 2,788, 158, 136, 140 |
| Each gate picks its radix, up to 16 | 5 | 157.5 MB | 1,700, 12,580, 2,844, 190, 136 |
| Up to 36, and the rounding's product inside its last level | 4 | 160.4 MB | 1,700, 12,852, 3,436, 178 |

A gate spends up to 16 MiB a node to save a layer. So the concentration test joins its 32 leaves at once, for 6 MB, while
the cells keep radix 4: one level for them would cost 170 MB (both calculated).

The rounding used to hide a digit under a random multiple of the sum of the digits above it, which is known only after the
last level. But whether the upper part is zero depends on just one borrow, and on two counts that are look-ups. Both counts
are blinded beside the first level. The last level then picks between them as it finds the borrow, with powers that come
with their multiples by a second random element. All borrows in one level would also have saved the layer, for 75 MB
(calculated).

## What failed or was left

- Three layers would need the concentration test's square and its mask in one opening. We found no way.
- Revealing the last level's answer without a further opening needs it to be one linear test. It is not.
- A widening gate for inputs, so that banks deal narrow values, costs more than dealing wide ones: about 1,400 elements
  against 260 for four more digits (calculated).
