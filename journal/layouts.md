# A file means what its sender declares

> **Since then.** A layout also [pins its sample's shape](pinned-layouts.md). The checks for subtotals, signed amounts and split numbers are back: see [faults that a file shows](faults-that-a-file-shows.md).

## Problem

0.3.0 read 45 public files unedited: fund holdings, risk reports, trade lists and trial balances. It misread 2, could not read 11, and raised a
false alarm on 6. Small files showed the kinds: it added `Market sell` to `Market buy`, one quarter to the next, and euros to dollars. It took a file
that was cut short within a number, yesterday's export, and a filer's book a thousand times too large, whose alerts then listed its holdings.

About 2,200 lines guessed at sides, dates, currencies, subtotals and second tables. Each new guess caused the next fault: five of the false alarms
were new in 0.3.0. And they depended on the night's rows, so a job that had run for weeks could fail before a cut-off. Five tests showed that it
cannot end, since each had a faulty file with the very bytes of a sound one.

The check of units compared a book with the last one. So it failed on a first night, after a lost disk and for a filer, and a token that may only
file could find last night's gross by trial.

## Options

| Option | For | Against | |
| --- | --- | --- | --- |
| More words, in more languages | No script changes | It mends eight files and not the ninth, and adds false alarms | Lost |
| A layout and control totals for every book | One rule | Every first try, test and small job needs two more files. Totals that are computed from the file prove nothing, and a rule that demands them teaches just that | Lost |
| One row for each cell, unless a layout says otherwise | Catches unmarked subtotals | A list of trades is the most usual book | Lost |
| Plain files need nothing, other columns need a role, and unattended jobs need a layout | Whether a book is taken follows from the book, the layout and the terms | A job with other columns stops until it names them | **Chosen** |

## Choices within it

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| The layout's format | Lines of `option = value`, set by the function that sets a query's options | TOML: a guess could not be offered as a line to uncomment, since a key may not repeat, and the options would have had a third spelling. |
| Who applies it | The node, from its text | Each client: three parsers, and an order's layout must work from `curl`. |
| The range | It spans under a factor of 100 | A free range: a book in cents would fit. |
| The currency | A statement in the program's text | A field of `Job`: old certificates sign that type. A filer's pin looks past the statement, so old pins still hold. |
| Which orders may leave it out | Those of a series that the ledger shows to be from an earlier epoch | Any but a prefix's first: three banks that left it out made a quorum, and added yen to dollars. |
| Rows marked `Total` or `All` in an ignored column | Refused beside other rows of their cell, whatever the amounts. `subtotals = none` ends that | Heeding nothing: one risk report counted 811,888.16 three times, and its `All` rows were no sums, because of netting. Letting control totals excuse them: totals taken from the file agree with it. This is the one way in which an ignored column can still refuse a book. |
| `--negate` on rows that are negative already | A comment of `layout new` | A refusal: reversals and market values make the same file, on some nights only. |
| A filter for the sample's own day | Becomes `{date}` if the column is also `--date`, and gets a comment otherwise | Saving it in silence: a file with a history would file that day for ever. |
| `--footer skip` | Stops at any line that may be a row | Everything below the last known cell: new cells are often the last. |
| Floats in a frame | Taken if exact to the cent, as a workbook's are | Refusing them in the client, which cannot know which columns an order's layout reads. |

What it costs: 0.3.0 often noticed an unquoted `1,234` that spilled into a column of notes. Once that column is ignored, only control totals show it.

## Parquet

The library's Arrow reader would have brought six more crates. Its row reader panics on types that it does not know. So its column readers are used.
A wrong guess was that those return an error for a damaged file: changing one byte of a small file made one panic. With `panic = "abort"` that would have
ended the node. So panics now unwind, and a hook aborts on all but those. A child process would also bound the library's memory, but the node is a library in
most tests, and has no program to start.

## Times

A book of 200,000 rows in random order, checked by a running node, in the test profile on a busy machine. The best of five, in seconds.

| Book | Command | API | Python |
| --- | --- | --- | --- |
| CSV, plain or gzipped | 0.23 | 0.23 | 0.24 |
| CSV of seven columns, with a layout | 0.50 | | |
| Parquet | 0.39 | 0.42 | 0.41 |
| xlsx | 0.83 | 0.83 | 0.84 |
| Polars; Arrow decimals; pandas with `Decimal` | | | 0.34; 0.35; 0.48 |
| Rows as dictionaries, spelled value by value | | | 1.40 |
| The same, spelled by column | | | 0.67 |

Rows were the worst gap, and were halved. A workbook's time is that of unpacking and parsing its XML.

Of 158 variants of a plain book, catalogue and register, none was misread. One was wrongly refused, a cell with its accents decomposed, and is now read. An exponent
and a further column are refused by design.
