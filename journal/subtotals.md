# A subtotal is known by its digits, and weighed against chance

Since 0.6.1, [ids no longer excuse a sum after every desk](bugs/subtotals-with-ids-or-the-opposite-side.md), and [lists of secret names are searched too](guards-for-secret-keys.md).

## Problem

Version 0.5.0 certified 13,534.10 where 6,767.05 was right, because each desk ended in a row called `Result`. It compared only a cell's first or last row with
all its others, and needed a known word for anything else. It also refused sound books: deposits of 5m, 5m and 10m with one `NULL`, or the ticker `ALL`.

## Options

| Option | Against | |
| --- | --- | --- |
| More words | There is no end of languages and labels | Lost |
| Demand control totals | It stops every job, and teaches totals that are computed from the file | Lost |
| Refuse any row that sums a run | Round trades do so all the time, and so do cents among a thousand rows | Lost |
| Pin in the layout that the sample has no subtotals | A person does not notice that the sample doubles too, and a report's settings change later | Lost |
| Find every such row, and refuse those that chance does not explain | It needs a model of chance | **Chosen** |

`entries/runs.rs` finds the rows in linear time, with running sums in a small table. It looks in the file's order and in each cell's, above and below.
Each find is worth the bits of its amount that are left after what it shares with its rows, so round amounts and multiples of one price are worth little.
`entries/unmarked.rs` sets those bits against the number of rows that had the chance: all rows, the cells, the rows with a word where others have ids, or the rows
that share a label. `ids.rs` excuses a row that has an id of its own.

Ids were the hard part. A subtotal has a row number if the export numbers its lines, and a quantity that no other row has. So a frame's index is no id,
nor is a number that sums its neighbours, and 1, 2, 3 excuses a row only while no other column marks it.

## Numbers

Seeded random books of 3 to 1,000 rows went through `check` of both versions, 200 of each kind. `cargo run -p tidewater-tables --example chance` makes books of
the same kinds, 2,000 of each, and gave the last column.

| Sound books that were refused | 0.5.0 | Now |
| --- | --- | --- |
| Round amounts, ids, some `NULL`s | 5.5% | 0 |
| Round amounts, ids, some blanks | 1% | 0 |
| Round amounts, no ids, some `NULL`s or blanks | 2 to 3% | 0.8% |
| Round amounts, and a tenth of the ids are `MANUAL` | 0 | 0.15% |
| Whole amounts before padded codes | 18% | 2% |
| Five other kinds without ids: round, whole, small, lots of one price, cents | 0 of the four that were tried | 0 |

| Books with subtotals that were read | 0.5.0 | Now, with ids | With a label | With no other column |
| --- | --- | --- | --- | --- |
| Cents, for each desk | 100% | 0 | 0 | 0 |
| Whole amounts near 1,000, for each desk | 100% | 0 | 0.05% | 2.6% |
| Round millions, for each desk | 100% | 0 | 20% | 100% |
| Cents, for one desk of up to 150 | 100% | 0.25% | 0.6% | 25% |

The refused books with padded codes have only amounts under 1,000, and are the very files that `1,234` without quotes makes. Those with blanks equal round
subtotals that must stay refused. A new layout settles the first, by `code-digits`: see [pinned layouts](pinned-layouts.md).

## A second look

A tester, which was a model, found that rising numbers passed for ids. So lines that were numbered from 5 or 1,000 excused every subtotal, even one that said `Total`. So did labels such as `SUB-01` among
`TRD-1001`. Both now yield to sums of one kind, at a bar that is 4 bits higher. Two more checks spend fewer tries. One asks whether a cell is nothing but runs with their sums, and adds up their bits.
The other tries only the groups that a column such as the desk makes. Each row below is the gain of one change, in 2,000 books of the example.

| Books with subtotals that were read | Change | Before | After |
| --- | --- | --- | --- |
| Cents, for each desk, with a label and lines numbered from 1,000 | Rising numbers | 2,000 | 0 |
| Whole amounts, for each desk, with no other column | Whole cells | 47 | 0 |
| Round millions, for each desk, with no other column | Whole cells | 2,000 | 151 |
| Cents, for one desk, with a column of desks | Groups | 321 | 56 |
| Cents, for one desk, with no other column | Sizes | 494 | 233 |

No more of the 34,000 sound books, of 17 kinds, were refused than before.

For the last row, a sum gains bits if few rows have its sign and size. Simply lowering the bar was tried first, on 20,000 books of each kind.

| Bar for a lone sum | Subtotals that were read | Sound books that were refused: cents, whole, under 1,000.00 |
| --- | --- | --- |
| As it was | 4,961 | 1, 0, 3 |
| 2 bits lower | 2,676 | 1, 1, 9 |
| 4 bits lower | 1,256 | 2, 4, 13 |
| 6 bits lower | 546 | 3, 18, 18 |
| By the sum's size, which was chosen | 2,617 | 1, 0, 3 |

## A third look

A model that had not written this code read it, and held what still passed against the rule that any sum beyond chance is refused.

| Find | Change |
| --- | --- |
| A layout's `may-be-blank` let 100, 200 and 300 beside a `NULL` pass, which 0.5.0 had refused | The line is gone. So 0.9% of sound books with round amounts, blanks and no ids are refused under any layout, against 2 to 3% in 0.5.0. Each equals a book with a subtotal |
| Under `--negate`, a sum of both sides as they are written passed, whichever side it said | Runs are also added as written, but only if they have both sides. Without that condition, every trade that closes a position would be refused |
| One file's `--subtotals none`, or the net in its last line, turned the search for unmarked sums off for all files of the book | It now leaves out only that file's rows |
| The bars refused far fewer sound books than they allowed for | They are lower for totals of cells, for totals of groups, and for sums that are not round |

We take "beyond chance" to mean that fewer than one sound book in a thousand is refused, of any kind that the example makes. These are counts in 4,000 books of each kind. The three bars were changed together, and each row of subtotals depends mostly on one of them.

| Bits less for cells, groups and lone sums | 0, 0, 0 | 1, 2, 2 | **3, 3, 3** | 2, 4, 4 |
| --- | --- | --- | --- | --- |
| Read: round subtotals for each desk, with no other column | 274 | 200 | 108 | 143 |
| Read: one subtotal in cents, with a column of desks | 111 | 41 | 23 | 13 |
| Read: one subtotal in cents, with no other column | 533 | 218 | 141 | 92 |
| Refused: sound books of whole amounts | 0 | 0 | 3 | 7 |
| Refused: sound books of amounts under 1,000.00 | 0 | 0 | 1 | 3 |
| Refused: sound books of whole amounts before padded codes | 65 | 67 | 69 | 71 |

The second search costs only under `--negate`: `check` of 200,000 rows with ids took 1.12 to 1.20 s of CPU, against 1.00 to 1.10 s, in a debug build on a busy machine.

No other kind of sound book changed. A subtotal with an id like the trades' stays read, since a row with an id of its own is never one.

## Wrong guesses

- The first bar was 9 bits and one more for each doubling of the rows, up to 20. It missed 75% of single unmarked subtotals, and 8.5% of unmarked whole ones. Bars down to a
  flat 9 bits refused at most one more sound book in 4,000 of each kind without ids, so the bar now rises by a fifth of a bit, up to 12.
- The largest factor that a sum shares with any one row was meant to discount lots of one price. Long runs share small factors by luck, which cost real subtotals
  about four bits. Passing over factors below 512 took the missed single subtotals from 37% to 25%.
- One round sum under a word among ids was first enough. That refused 1.2% of the sound books with `MANUAL`. It must now be one of several, or total its cell.
- The trial itself took 7 ms a book, four fifths of it in building CSV readers for lines that might be headers. A line without quotes is now just split.

## Cost

These are seconds of CPU for a million rows with a desk and an id, against 200,000 cells, the least of three runs on a busy machine. The new reader was built
with debug assertions and 0.5.0 without, which alone costs about 60%. So compare the last column, which is what `--subtotals none` saves.

| Book | Version | Whole run | The checks for subtotals |
| --- | --- | --- | --- |
| Cents, in random order | 0.5.0 | 2.65 | 1.33 |
| | Now | 3.69 | 1.53 |
| Round amounts, sorted by cell | 0.5.0 | 1.27 | 0.28 |
| | Now | 2.31 | 0.64 |

The checks hold about 75 MB for a million rows, and no more for a longer book, which is judged a million rows at a time. A book with one row for each cell is not searched.
