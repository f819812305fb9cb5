# Every guard asks the axis whether a field could be its label

The last section says what release 8 has changed.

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

## Release 8: notes, lost zeros and speed

Two aims pull against each other. A plain name outside a table of codes must not be left out, and a note such as `Entity,4711` should not have a sound book refused. But a file with that note is, byte for byte, the file of a client `Entity` who owes 4711.

| Option | Against | |
| --- | --- | --- |
| Take a whole number beside a table of cents for a note | It loses `Zenith,500` beside plain names, which 0.6.1 refuses. Round amounts are common, and a workbook stores them without places | Lost |
| Take a line among other notes for one | Sorting a file puts rows among its titles, and a pasted row may have a header and a footer | Lost |
| Know notes by their words | No list has every language's, and a firm may have such a name | Lost |
| Refuse every word beside a number | Every summary sheet and every numbered title would be refused for coded keys too | Lost |
| Refuse it if its key or its amount is like the table's. Let the sender say what the file cannot | Without a layout, some sound files are refused and a few faulty ones are read | **Chosen** |

The sender says it with `--expect-rows` or `--expect-net`. Given to `layout new`, that pins the count of such notes, which quotes no name. Under that layout looks no longer matter, and one more such line is refused.
A layout likewise pins the width of keys that its sample pads with zeros. That refuses the whole book and sets no row aside, because a filed book is read again without its layout's shape, and must give the same list.

These are 3,000 seeded books of six kinds of key, with titles, footers and sheets of notes. The earlier generator was not kept, and this one has `Entity,4711` a little more often. Each book's faulty twin has one more row, above its header or in its notes.

| Reader | Sound books refused | Faulty books read |
| --- | --- | --- |
| 0.6.0 | 0 | 1,618 |
| 0.6.1 | 95 | 277 |
| 0.7.0 without a layout | 151 | 25 |
| 0.7.0 with a layout of the sound book | 0 | 0 |

**Without a layout, this still misses the aim of refusing no more than 0.6.0, and by more than 0.6.1 did.** Three kinds remain, and each is the same file as one of the other sort.

| Kind | Count | Its twin |
| --- | --- | --- |
| Refused: a word and a number beside plain names | 95 | A client's row, with any amount |
| Refused: a word and a whole number beside codes whose amounts are mostly whole | 56 | The row of the list's one plain name. 0.6.1 read both |
| Read: a plain name and a whole amount beside codes whose amounts have cents | 25 | The note `Entity,4711`. To refuse it would refuse that note for all keys of free text |

In nine of the 151 the line is `Rows,12`, beside a table that has whole amounts of that size.

Reading keys had become slower with the new doubts, since both walks over a table cleaned and doubted each key. These are milliseconds of CPU for 30,000 keys, as the median of nine runs in turn on a busy machine. Each column of 0.7.0 is from a run of its own, and is given as a share of 0.6.0 in that run.

| Keys | 0.6.0 | 0.6.1 | With the new cleaning, which has a short way for ASCII | And with each row's key read once, and fewer passes of normalisation |
| --- | --- | --- | --- | --- |
| Invoices | 203 (190 to 211) | 258 (246 to 272) | 117% | 73% |
| Names | 173 (149 to 180) | 232 (226 to 243) | 139% | 86% |
| LEIs | 192 (155 to 193) | 224 (210 to 242) | 101% | 54% |
| Greek names | 287 (226 to 298) | 453 (400 to 464) | 212% | 87% |

The layout's count of notes did not last. It [now has their words](bugs/keys-layout-lets-a-row-pass-for-a-note.md), and the figures above for books with a layout were not measured again.
