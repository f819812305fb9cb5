# The gross of an input of over 16,384 entries is only partly proven

**Still open.** `nor_can_those_of_a_long_input` shows it, and is expected to fail.

**Found by** reading, by a model. [Shorter inputs are fixed](core-K15-gross-was-partly-proven.md).

The same holds for [a bound too large for two entries to be added](core-whole-gross-refused-large-bounds.md). `nor_can_those_under_a_huge_bound` shows that.

**What it can do.** The compiler takes every range from what is proven, and uses the gross only to size an honest bank's proof. So nothing overflows, and every output is exact for the figures that were dealt. But the liar's book is `counted` where it should be `out-of-range`. In clearing that gains it nothing: within the bound it can already put 450 million in each of 200,000 cells. A program that relies on the bound can have it proven, by making an output depend on the bank's sum of `abs`.

**The attempt.** The whole proof was built for every length, and passed the differential test and the forgeries. These are the compiler's estimates for level `groups`, in MiB. None of these nights was run.

| Night | Memory | With the whole proof | Memory that approval asks for | With the whole proof |
| --- | --- | --- | --- | --- |
| 4 banks, 200,000 cells | 641 | 642 | 2,000 | 2,000 |
| 100 banks | 708 | 2,410 | 4,000 | 7,400 |
| 256 banks | 1,397 | 5,802 | 9,300 | 18,200 |
| 100 banks and 2,000 filers | 1,494, measured | 8,061 | about 6,000 | 18,700 |

At 100 banks a book grows from 2.1 to 12.9 MB, a node's disk from 700 to 1,725 MiB, and what it sends from 682 to 1,459 MiB. A filer's packet grows about sixfold too. The default night would still fit the measured machines of 16 GiB, but the last two would be refused there. So would any input of over about 2.7 million entries, by the limit on dealt values. We judged that worse than the bug. `MAX_WHOLLY_PROVEN` in `build/bounds.rs` is the only switch.

**Cheaper proofs, on paper.** An exact bound needs each entry's sign, and a proof that the signed entry is not negative. That is a flag and three roots, all at five digits. Proving the sum as one inner product would save a sixth. Writing each entry as a product of two near roots and a rest takes four values, and is exact only to a few parts in a million. Random sketches give the gross only to within several per cent.

**What is left to try.** Have a carrier deal one large packet at a time, and a dealer compute its shares a few parties at a time. The whole proof might then fit.
