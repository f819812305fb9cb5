# Every guard asks the axis whether a field could be its label

## Problem

The reader refuses a row that would be left out, and a total that would be counted. It knew both by a catalogue's labels. A book of secret keys has no catalogue, so testers got rows dropped and totals counted, with exit 0.
Every bank must also give a key the same number, and 0.6.1 shares a roster with 0.6.0.

## Rows outside the table

| Option | Against | |
| --- | --- | --- |
| Any text that cleans to a key is a label | Then so is `End of report`, and every title and notice has the book refused | Lost |
| Only check digits count | Invoices and names stay unguarded | Lost |
| Each axis gives one of four answers, and each guard says which it needs | A list of plain names can never give a sure one | **Chosen** |

A field is *listed* by a catalogue. It is *alike* if it has right check digits, or the shape of the book's other keys. It *may be* a key if nothing rules that out, and a guard then also needs an amount beside it.
The shapes come from the first walk over the table, which may itself stop early at a faulty row. The second walk then finds that row, and refuses it for its amount.

If all keys of the table have digits, a word without one is taken for a note's. That keeps summary sheets readable, and it loses a row whose key is the list's only plain name. This is known issue 233.

## Keys that were respelled

To read `01-23-46` as it is shown would be right, but 0.6.0 reads it as `12346`, and a book must label its result under either version. So such a key is refused, and no key that passes gets another number.
A book that was already filed is not held to the new doubts, unless its options set rows aside. Otherwise the results of 0.6.0 could not be labelled.

## Totals

An invoice's number is an id, and a name is not. So `entries/named.rs` weighs only names, and the two ends of a list, where a grand total stands.
These are counts in 4,000 seeded lists of 3 to 1,000 names, from `examples/chance.rs`. The first two rows are from 2,000, and doubled. Each row adds one change.

| Change | Sound lists refused: lots, round | Totals read: cents, whole, round |
| --- | --- | --- |
| Version 0.6.0 | 0, 0 | 4,000, 4,000, 4,000 |
| The first rule | 2, 34 | 14, 1,180, 3,662 |
| In a long list, count the factors that a total shares with single rows | 5, 34 | 15, 720, 3,075 |
| One name with `All` or `Total` needs more than a round sum | 0, 0 | 15, 720, 3,075 |
| The bar for the two ends is three bits lower | 0, 0 | 1, 172, 1,653 |

We first blamed the 34 on the many small sums of a long round list, and lowered their bits. That changed nothing. The generator had a firm called `all Ltd`.

## Sound files, against 0.6.0

| Files | Count | 0.6.0 refuses | 0.6.1 refuses |
| --- | --- | --- | --- |
| The example's sound books with a catalogue, of 21 kinds | 42,000 | 85 | 85 |
| Six small books, saved as spreadsheets and people do, some of them faulty on purpose | 329 | 118 | 117 |
| Seeded books of six kinds of key, with titles, footers and sheets of notes | 3,000 | 0 | 77 |

**The last row misses the aim.** All 77 are lists of plain names with a line such as `Entity,4711` or `Rows,3` outside the table. Each is also the file of a client who would be left out, so we refuse it.
The first version refused 127, for footers such as `Prepared by,J. Smith` too. No book with a catalogue, check digits or coded keys was refused.

## Cost

These are milliseconds of CPU in `read_book`, optimised, as the median of five runs in turn, with the least and the most. The machine was overloaded.

| Book | 0.6.0 | 0.6.1 |
| --- | --- | --- |
| 20 rows with a catalogue | 0.54 (0.47 to 0.56) | 0.54 (0.42 to 0.56) |
| A million rows with a catalogue | 2,460 (2,373 to 2,757) | 2,480 (2,221 to 2,513) |
| The same under `--negate` | 2,926 (2,738 to 3,096) | 2,928 (2,501 to 3,283) |
| 20 invoices | 0.33 (0.20 to 0.34) | 0.35 (0.25 to 0.37) |
| 30,000 invoices | 185 (124 to 196) | 229 (206 to 244) |
| 30,000 names | 137 (95 to 150) | 188 (153 to 201) |
