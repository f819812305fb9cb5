# An operand of several products is masked once

## The problem

The yardstick sent 87 bytes per multiplication with 100 banks, against a goal of 60. Nearly all of that grows with two counts: the
random sharings that a product consumes (three) and the values that it opens (two). Yet each of its wires is an operand of two
products, and was masked and opened for each. Horner's rule, powers and covariances repeat operands in the same way.

## Options

K is the number of products in a bundle. The counts are per product, for a chain.

| Option | Sharings | Opened | Outcome |
| --- | --- | --- | --- |
| A triple for each product | 3 | 2 | Kept for cold sessions and for products that fit no bundle |
| One mask for each wire of the whole program | 2 | 1 | Not built. A mask would feed several slices, and an audit publishes a slice's sharings to its king |
| Bundles of K products, each within one slice | 2 + 1/K | 1 + 1/K | Chosen |
| Several patterns in one plan | The same | The same | Not built. Each would need its own tape and lots |

A triple and a square became patterns of one pair, so the reduction and its check have no case for bundles.

## Traffic

Each figure is one run of `lab circuit --banks 16 --multiplications 8000000 --layers 16 --seed 1`, at `5143414` with K capped by hand. Every
result was exact. The machine had 4 to 13 times as much work as cores, so we give bytes sent and CPU per multiplication and node, and no times.

| K | `wan` | `wan-crashed` | `wan-liars` | `wan-pauses` |
| --- | --- | --- | --- | --- |
| Triples | 74.0 B, 0.81 µs | 100.0 B, 0.90 µs | 116.0 B, 1.23 µs | 78.5 B, 0.80 µs |
| 2 | 61.3 B, 0.63 µs | | | |
| 4 | 55.8 B, 0.61 µs | 75.8 B, 0.77 µs | 95.7 B, 1.04 µs | |
| 8 | 51.6 B, 0.62 µs | 72.4 B, 0.77 µs | 84.7 B, 0.96 µs | 53.9 B, 0.66 µs |
| 16 | 50.1 B, 0.58 µs | 70.2 B, 0.70 µs | 95.3 B, 1.14 µs | |

With liars, 16 came out worse than 8. How many slices they spoil varies from run to run, and one run each cannot tell that from an effect of K.

Two other programs, each of 8 million multiplications among 16 banks. The covariances are the ten products of four arrays of
800,000, which take four masks where triples and squares take sixteen. Horner's rule is eight steps on an array of a million.

| Program | Scenario | Triples and squares | Bundles |
| --- | --- | --- | --- |
| Covariances | `wan` | 69.1 B, 0.72 µs, 786 MiB | 34.8 B, 0.47 µs, 497 MiB |
| | `wan-crashed` | 88.7 B, 0.77 µs, 821 MiB | 49.2 B, 0.48 µs, 527 MiB |
| | `wan-liars` | 108.8 B, 1.13 µs, 818 MiB | 64.9 B, 0.79 µs, 597 MiB |
| Horner's rule | `wan` | 75.1 B, 0.71 µs, 635 MiB | 51.2 B, 0.58 µs, 571 MiB |

## How large a bundle

A set of products draws all its bundles before the first of them, so the machine holds 2K+1 arrays. These runs have the
yardstick's full width: `lab circuit --banks 7 --multiplications 50000000 --layers 40 --scenario wan`, once each.

| K | Held, calculated | Sent | Peak memory | Peak disk |
| --- | --- | --- | --- | --- |
| Triples | 29 MiB | 66.0 B | 1,179 MiB | 1,792 MiB |
| 4 | 86 MiB | 49.6 B | 1,032 MiB | 1,506 MiB |
| 8 | 162 MiB | 46.6 B | 1,080 MiB | 1,581 MiB |
| 10 | 200 MiB | 47.9 B | 978 MiB | 1,433 MiB |

Past 8 the gain is below the noise. So the limit is on bytes held, 176 MiB, and the compiler takes the best K up to 16 that fits. That is 8 for
the yardstick. Trying every K raises the compiling of a chain of 15,000 products from 22 to 77 ms.

A cold session takes no bundles. One set would fill its whole window, and would be written again with the saved wires.

## Wrong guesses

- **We expected to pay in peak memory.** It does not follow what is held, and was lower than with triples in every run without liars.
- **The first design made the draw a gate**, waiting for the first product's operands. We dropped it on paper. A draw that shares a step
  with other gates costs its products a round trip, and the first product in the source need not be the first that is ready. Now a draw
  happens between steps, as soon as every set that ends before its first layer is done. The sets in hand then all span one layer, so
  the compiler's bound on each layer holds however the steps fall.
- **Numbering masks by first appearance** would give the yardstick's first set another pattern than the rest, since its two inputs come in
  the other order. Masks are numbered by the products that use them.

## What is left

Products are linked greedily, in the order of the source, and a set counts only if it has exactly the chosen pattern. A program with
two different hot loops gains on one of them. A draw is read from disk between two openings, not during one.
