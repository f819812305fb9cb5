# The matrix kernel

> **Since then.** F127 is gone. The kernels for F61, which is 2^61−1, serve only programs with `field` inputs. All others use
> [the ring's](ring.md#kernels).

## Problem

Dealing, extraction and opening are all one operation: a small public matrix (66 x 34 at 100
parties) times rows of thousands of shares. The first version (8510a95) reduced after every product
and did 0.5 x 10^9 multiply-accumulates a second in F61, and 0.24 in F127. A throw-away AVX-512 IFMA
loop had reached 4.6 and 2.1, on data that was already interleaved. That was the target.

Figures come from `cargo run --release -p tidewater-algebra --example rates`, on one core of a shared
AMD EPYC guest (family 26). One binary moves between a fast and a slow mode about 1.6 times apart,
probably with the load on the core's other thread. Smaller differences need care.

## What was chosen

Each loop is written once over a trait of lanes. The portable lanes are one integer wide. The IFMA
lanes are eight wide, and are chosen at run time. Both add up unreduced products, and reduce once
for each output (or every 64 to 65,536 terms, as the accumulator allows).

The limbs were chosen by counting instructions. Only the chosen ones were built.

| field | limbs | IFMA instructions a product |
|---|---|---|
| F61 | 52 + 9 on both sides | 7 |
| F61 | 31 + 30, Karatsuba | 6 |
| F61 | **43 + 18, against both 52 + 9 and 34 + 27** | 5 |
| F127 | 52 + 52 + 23 | 17 |
| F127 | **43 + 43 + 41, Karatsuba** | 12 |
| F127 | the same, Toom-3 (needs divisions for each output) | 10 |

10^9 multiply-accumulates a second with `apply_into`, median of three runs, by row length:

| matrix | F61, 2,000 | 32,768 | 500,000 | F127, 2,000 | 32,768 | 500,000 |
|---|---|---|---|---|---|---|
| 66 x 34 | 8.6 | 8.6 | 7.8 | 3.5 | 3.4 | 3.3 |
| 33 x 67 | 8.6 | 8.3 | 7.8 | 3.7 | 3.4 | 3.3 |
| 34 x 34 | 8.7 | 8.3 | 8.0 | 3.6 | 3.3 | 3.1 |
| 32 x 33 | 8.3 | 8.0 | 7.6 | 3.3 | 2.9 | 2.5 |
| 2 x 100 | 3.9 | 3.0 | 2.6 | 2.2 | 1.1 | 1.2 |
| 2 x 2 | 2.2 | 1.7 | 1.2 | 1.2 | 1.2 | 0.65 |

With two outputs, each loaded value is used only twice, so those shapes stay below the target. The
portable lanes do 1.0 to 1.7 in F61 and 0.23 to 0.41 in F127 on the first two shapes.

## Feeding the multiplier

The inputs are up to a hundred separate vectors, so the kernel gathers a few steps of each into one
buffer. Medians of three runs, F61, with ten variants running at once:

| buffer holds | steps | prefetch | 66 x 34, rows of 2,000 | of 100,000 | 2 x 100, rows of 2,000 | of 100,000 |
|---|---|---|---|---|---|---|
| limbs | 1 | yes | 7.4 | 7.0 | 2.4 | 2.0 |
| limbs (eae5cbf) | 4 | yes | 6.9 | 6.3 | 2.2 | 1.9 |
| limbs | 4 | no | 7.8 | 6.6 | 2.3 | 1.5 |
| limbs | 16 | yes | 7.3 | 7.2 | 2.2 | 1.6 |
| elements | 1 | yes | 7.4 | 7.0 | 3.1 | 2.4 |
| **elements** | **4** | **yes** | 7.8 | 8.0 | 3.3 | 2.5 |
| elements | 4 | no | 5.7 | 5.4 | 3.0 | 1.3 |
| elements | 16 | yes | 5.6 | 5.8 | 2.8 | 1.8 |

The wrong guess was that splitting into limbs once must beat splitting again for each group of
outputs. The shifts cost nothing measurable, and a buffer of plain elements is a quarter of the size.
Only the 2 x 100 columns are outside the noise. For the portable lanes, neither more outputs at a
time nor a longer buffer made a difference.

## Fresh memory costs as much as the arithmetic

`apply` allocates its outputs. On rows of 2,000 it is as fast as `apply_into`, so zeroing recycled
memory is not worth unsafe code. On rows of 32,768, with the system allocator, 66 x 34 falls from 8.6
to 3.8. The likely cause is page faults on memory that the allocator had given back. Hot callers
should reuse buffers, or run under an allocator that keeps its pages.

## The other loops

Nanoseconds an element on 30,000 elements: one run of the first version, and the median of three now.

| | F61 before | now | F127 before | now |
|---|---|---|---|---|
| `vector::mul` | 1.34 | 0.55 | 3.00 | 1.23 |
| `dot` | 1.48 | 0.33 | 4.30 | 0.44 |
| three fingerprints | 4.56 | 1.31 | 13.4 | 1.58 |
| `batch_inverse` | 6.49 | 2.15 | 13.1 | 4.51 |
| square root | 188 | 31 | 761 | 132 |
| `from_bytes` | 0.94 | 0.32 | 1.40 | 0.56 |
| `Prg::add_to` | 2.74 | 1.46 | 4.46 | 2.47 |

`batch_inverse` multiplies one half by the other and recurses. That is the same three products an
element as a running product, but they do not wait for each other. `Prg` is mostly AES-256 itself. A
66 x 34 Lagrange matrix takes 21 microseconds in F61 and 48 in F127, so nothing caches them.

## Without IFMA

Processors without IFMA had only the portable lane, and a night is as slow as its slower banks. They do have wide floating
point. Limbs of 21 or 22 bits keep a sum of 128 products exact in a double, and Karatsuba's identity needs 6 products of matrices in F61
and 21 in F127. The loops are plain Rust of fixed lengths, which the compiler vectorises.

10^9 multiply-accumulates a second for 66 x 34 on rows of 1,024. Each kernel was forced in turn on the same loaded EPYC, so
an older processor's ratios may differ. Ranges are over three runs.

| | F61 | F127 |
|---|---|---|
| portable | 1.4–1.9 | 0.23–0.44 |
| AVX2, 4 outputs x 12 lanes (one run) | 1.2 | 0.44 |
| **AVX2, 6 x 8** | 2.9–3.2 | 0.69–0.75 |
| AVX-512F, 4 x 32 (one run) | 2.2 | 0.56 |
| **AVX-512F, 6 x 32** | 3.6–4.1 | 0.75–1.2 |
| IFMA | 7.7–9.3 | 3.2–4.1 |

The first shape fitted 16 registers on paper, but the compiler spilled one sum, and that store took most of the time. Matrices
with fewer than 6 outputs or 8 inputs stay on the portable lane.
