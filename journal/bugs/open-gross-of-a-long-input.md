# The gross of a long input among many banks is only partly proven

**Still open** for the default night among over 20 banks, and for its filers if they and the banks are over 20. `nor_can_those_of_the_default_night` shows it, and is expected to fail.
So is `entries_that_cancel_cannot_pass_the_greatest_gross_of_the_field`, for [a program that has no room for the proof](core-x2-5-whole-gross-refused-programs.md).

**Found by** reading, by a model. [Inputs of up to 16,384 entries were fixed first](core-K15-gross-was-partly-proven.md).

## What a liar gains

Nothing overflows, and every output is exact for the figures that were dealt. But the liar's book is `counted` where it should be `out-of-range`.

We had written that this gains it nothing in clearing, which was wrong. The 104 subsets bound only a book's Euclidean length, to about 0.4 G for a liar that does not try many hashes. So with random signs it
can put about 80 billion in each of 200,000 cells, where the bound allows 450 million. That is 180 times the gross. An honest book could cause any one of the outputs too. But this one raises the alert of every
cell with a limit under 80 billion. Or it holds 800 billion in each of 2,000 groups in place of 45, and so blanks their totals. These figures are from the normal approximation, and were not run.

A program that relies on the bound can have it proven, by making an output depend on the bank's sum of `abs`.

## What is fixed

- **The proof is a fifth smaller.** 4v + 1 is an odd square and two even ones, so a bank now proves v = a·(a + 1) + b² + c² with roots of half the size. With the exact bound on those, clearing's gross needs four
  digits in place of five, with 1% to spare. A cell takes 48 bytes in place of 60, and 8 without the proof.
- **Long inputs have it in fewer books**, while entries times books, [filers' too](core-x2-4-filers-missed-the-cap-on-whole-proofs.md), are at most 2^22. `nor_can_those_of_a_long_input` was an expected failure. Such a book is five times as large as before.
- **Short inputs have it under huge bounds.** The stages of the sum no longer need a range in the compiler. `nor_can_those_under_a_huge_bound` was an expected failure. Beside a `field` input, a gross of exactly
  2^60 − 1 cannot have it, as G and −1 − G have one residue.

## The attempt at all lengths

It was built, with a cap of 768 MiB on the packets that a carrier deals at once, and passed the differential test and the forgeries. These nights ran with it on real processes, once each on a busy machine, and were exact.
Each cell is estimated / measured, in MiB for one node.

| Banks, cells, filers | Memory | Disk | Sent |
| --- | --- | --- | --- |
| 16, 200,000, none | 666 / 794 | 646 / 530 | 614 / 761 |
| 16, 200,000, 64 | 1,502 / 864 | 1,541 / 1,855 | 1,154 / 1,249 |
| 4, 2,000,000, none, cold | 2,527 / 2,194 | 4,237 / 3,070 | 5,025 / 4,388 |
| 100, 200,000, none | 2,016 | 1,596 | 1,284 |
| 256, 200,000, none | 4,804 | 3,510 | 2,531 |
| 100, 200,000, 2,000 | 3,550 | 14,493 | 16,576 |

The last three are estimates alone. So a fix is possible, and the default night would fit machines of 16 GiB. But its 100 nodes would need 200 GB of memory and 160 GB of disk on the one machine that we test on, which
has 125 and 80. The main job could then not be run at its size before a release. At 256 banks approval would ask for all of 16 GiB, and a filer would upload almost 700 MB in place of 130.
We judged that worse than the bug. `MOST_WHOLLY_PROVEN` in `build/bounds.rs` is the switch.

## Cheaper proofs

A book at the bound and one a cent above it can differ in any one entry. So an exact proof must fix the sign of every entry, and no sketch does.

| On paper | Bytes a cell | Why not |
| --- | --- | --- |
| The sum as one inner product, without the positive parts | 40 | It needs a new kind of claim, for a sixth |
| Two near roots and a rest | 32 | It is exact only to a few parts in a million |
| Digits, checked by a lookup argument | About 30 | It needs many more rounds of challenges than a dealing has |
| A bound on the Euclidean length, for books that meet it | 8 | The choice of proof shows how large a book is |
