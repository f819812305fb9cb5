# The gross of a long input among many banks was only partly proven

**Found by** reading, by a model. [Inputs of up to 16,384 entries were fixed first](core-K15-gross-was-partly-proven.md).

## How it showed

In the default night among over 20 banks and filers, a book whose gross was above the bound was `counted` where it should be `out-of-range`. So it was in [a program that had no room for the proof](core-x2-5-whole-gross-refused-programs.md).
Nothing overflowed, and every output was exact for the figures that were dealt.

We had written that this gains it nothing in clearing, which was wrong. The 104 subsets bound only a book's Euclidean length, to about 0.4 G for a liar that does not try many hashes. So with random signs it
can put about 80 billion in each of 200,000 cells, where the bound allows 450 million. That is 180 times the gross. An honest book could cause any one of the outputs too. But this one raises the alert of every
cell with a limit under 80 billion. Or it holds 800 billion in each of 2,000 groups in place of 45, and so blanks their totals. These figures are from the normal approximation, and were not run.

## Cause

The whole proof makes a book six times as large, so the compiler left it out of long inputs.

## Earlier steps

- **The proof is a fifth smaller.** 4v + 1 is an odd square and two even ones, so a bank now proves v = a·(a + 1) + b² + c² with roots of half the size. With the exact bound on those, clearing's gross needs four
  digits in place of five, with 1% to spare. A cell takes 48 bytes in place of 60, and 8 without the proof.
- **Long inputs had it in fewer books**, while entries times books, [filers' too](core-x2-4-filers-missed-the-cap-on-whole-proofs.md), were at most 2^22. `nor_can_those_of_a_long_input` was an expected failure. Such a book is five times as large as before.
- **Short inputs have it under huge bounds.** The stages of the sum no longer need a range in the compiler. `nor_can_those_under_a_huge_bound` was an expected failure. Beside a `field` input, a gross of exactly
  2^60 − 1 cannot have it, as G and −1 − G have one residue.

A fix for all lengths was then built, and left out because the default night would no longer fit the one machine that we test on. That was the wrong choice: a costly fix is to be kept.

## Fix

- **Every gross has the whole proof**, whatever its length and the number of books.
- **Approval refuses a program that has no room for it.** Only a stored result is still read through a plan without it. So no night runs with a partial proof, and approval and the run cannot [choose different plans](core-x7-4-admitted-plan-was-not-the-one-that-ran.md).
- **Few programs lack room.** The proof's values, operations and positions no longer count against the program's limits. It may take 65,536 operations of its own.
- **The sums of the sizes are proven by bits.** Past about 700,000 entries the compiler chose squares for them, which doubled the digits of every entry: 79 bytes in place of 48.

## What else grows with a book

| What | Finding |
| --- | --- |
| A link's queue | One member's shares go as one answer, and a link is reset at 512 MiB, so larger shares could never arrive. Approval now refuses over 448 MiB. This is from reading |
| A carrier's four books | Among 100 banks they came to 2.6 GB. The ledger now takes only as many as fit 768 MiB, and always one |
| Exposures | A victim of t cheats asked every member for its shares of all their inputs at once, up to 33 GB among 100 banks. It now exposes as many as fit 512 MiB, and always one. This is from reading too |
| The spool | The default holds two packets of 200,000 cells among 256 banks twice over. A listener now says so if an upload is larger than its whole spool |
| Messages, blobs, the store's values | An answer goes in parts of 1 MiB, and each length is taken from the plan. A batch of checks, reads, rebuilds or repairs always takes at least one book |
| An upload's time | It is bounded only by standing still. A filer that has no receipt after 35 s also tries another carrier, which will now be more common. That wastes bytes, and the first packet stays |
| Complaints | Each liar may have 8 heard at once, with a book's shares each: 2.6 GB among 100 banks. That is about what approval adds by doubling the estimate. It was left as it is, and not run |
| Needless repairs | They cost six times as much |
| The lab | Each node took the whole machine for its own, so too large a night ran out of memory. The lab now adds up the estimates first |

## Tests

`nor_can_those_of_the_default_night` and `entries_that_cancel_cannot_pass_the_greatest_gross_of_the_field` were expected failures. The second now shows the greatest bound that is admitted, and the refusal of the next.
`a_carrier_has_only_as_many_as_fit_its_bytes_but_always_one`, `long_inputs_of_cheats_are_exposed_one_after_another`, `shares_that_no_link_could_queue_are_not_admitted` and
`a_night_that_does_not_fit_the_machine_is_refused_before_any_node_starts` have the limits. `full_size.rs` puts the largest nights to approval's checks. The footprint's pins among 100 banks were measured without the proof, and are now held against such plans.

These nights of 200,000 cells ran on real processes, once each, on 32 cores under a load of over 200. Both were exact. The figures are for one node, in MiB.

| Night | Memory | Disk | Sent |
| --- | --- | --- | --- |
| 24 banks, of which five lied and one was dead | 995 | 680 | 1,529 |
| 7 banks and 30 filers, two of them cheats | 680 | 1,163 | 813 |

One liar of the 24 had a book of alternating signs whose gross was one cent over the bound, and it was `out-of-range`. The lab's own lie deals one huge figure, so it was changed for that run alone.

Four banks and nine filers with 2,000,000 cells, at the level `cells`, were exact too. Their packets are large enough to meet the carriers' cap.

Four nodes of 0.2.0 ran two nights with private outputs: one of 1,100,000 entries, and one with a gross of 2^60 − 1 beside a `field` input. After the upgrade the bank that we compared read both as before. `upgrade --check` named a standing order
with the second program. The nodes refused that order's night with the reason, and ran another.

## Cost

[The manual](../../docs/reference/performance.md#what-a-long-book-needs) has the estimates. For the default night among 100 banks, a node's memory goes from 0.7 GiB measured to an estimated 2, and a filer uploads almost 700 MB in place of 130. Its 100 nodes no
longer fit one machine of 125 GB, so **that night has not been run at its size**. With 2,000 filers a node sends an estimated four times as much, and so their receipts will take several times as long.

A long input beside a `field` input, or under a G of 2^100 or more, may be proven by bits, at up to several hundred bytes an entry. Approval refuses three kinds of program that 0.2.0 ran: a G of 2^60 − 1 beside a `field` input, a proof by
bits with over 2^26 of them, and shares of over 448 MiB, as of 10 million entries under `gross`.

## Cheaper proofs

A book at the bound and one a cent above it can differ in any one entry. So an exact proof must fix the sign of every entry, and no sketch does.

| On paper | Bytes a cell | Why not |
| --- | --- | --- |
| The sum as one inner product, without the positive parts | 40 | It needs a new kind of claim, for a sixth |
| Two near roots and a rest | 32 | It is exact only to a few parts in a million |
| Digits, checked by a lookup argument | About 30 | It needs many more rounds of challenges than a dealing has |
| A bound on the Euclidean length, for books that meet it | 8 | The choice of proof shows how large a book is |
