# Reading books and catalogues

> **Since then.** A workbook's cells now [keep their types](typed-cells.md), since plain CSV text lost what the sheet had said. [Layouts](layouts.md)
> have replaced the guesses at other columns. The rest holds.

## Problem

A misread book is worse than a refused one: its figures are secret, so no other bank can notice, and the
result is certified all the same. Yet banks save files in many ways, and a refusal at the cut-off leaves
a bank out. A 200,000-row book must also load in under 0.5 s, and ten times the rows in about ten times
as long.

## What to guess

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| The separator and the header's line | Whichever makes a line hold the wanted columns. | Counting separators: a title or decimal commas outvote the header. |
| The decimal mark | The column's first number that reads only one way. Failing that, a point if fields are split by commas. Otherwise refuse. | Deciding number by number: `1.234` would be read as thousands, where a third decimal must be refused. Semicolon means comma: semicolon files with points are common. |
| Exponents | Refused, unless `--round` is given. | Reading them exactly: a spreadsheet's `1.23E+11` has already lost its last digits. |
| The encoding | UTF-8, or what a byte-order mark says. | Falling back to Windows-1252, which decodes anything, so no mistake would show. |
| Floats from pandas | Refused. | Their shortest spelling: above 2^46, about 7e13, floats are 1/64 apart, so two amounts within the bound share one float. |
| Identifiers in spreadsheets | An apostrophe only before `=`, `+`, `-` or `@`. | `="007"`, which keeps zeros in a spreadsheet and changes the identifier for every other reader. |

The CSV library forgives two things that lose money, so the reader checks them itself. A stray quote in
a column of notes swallows the rows below. An unquoted `1,234.50` is the amount 1 and a spare field.

## Files that parse and still mislead

Sorted or joined files put rows above the header, and exports mix currencies or dates. All were read in silence.

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| Which extra columns must not vary | Those named like a currency or a reporting date, or holding only currency codes. | Any that varies: trade ids and desks do. A list of names can miss one, so the control totals still matter. |
| What is data above a header | A known label beside a number, or a row's shape with decimals. | Any line of the header's width: `Rows,2` is a common export detail. |
| Rounding | Once for each entry, from sums with 37 more places. | Each row: three rows of 0.004 would give 0.00. |
| `1.500` among amounts with cents | Refused. | Trusting the column's mark: it is as likely a typed 1,500. |
| A workbook | Turned into CSV, so that one reader has the rules. | A second reader. |

Run again on two books and a catalogue, 189 machine-made variants gave no silent misread. Exponents and decomposed accents
are refused with their cause, and four misspelt groups give the warning below.

## Machine-made variants

A script saved a small book in 47 ways and a catalogue in 64. No book was misread. The only ordinary form
that was refused is the exponent, on purpose.

Wrong guess: that unknown identifiers are always refused. A book's are, but a catalogue makes a group by
naming it. Four variants changed one row's group in case, by a final period, to full-width letters or to
decomposed accents, and each silently split the group in two. Identifiers are opaque, so `a` and `A` must
stay legal; the command line now warns of such pairs.

## Speed

`tidewater check BOOK --catalogue CATALOGUE` on `lab generate` data, so with reading the catalogue and
compiling. Best of five, alternating, on a shared 32-core AMD EPYC at a load average near 47.

| Rows | Order | Hash every label (63d5302) | Try the next label first (a81780a) |
| --- | --- | --- | --- |
| 200,000 | The catalogue's | 0.139 s | 0.094 s |
| 2,000,000 | The catalogue's | 3.51 s | 1.28 s |
| 200,000 | Shuffled | 0.252 s | 0.194 s |
| 2,000,000 | Shuffled | 4.24 s | 2.60 s |

Wrong guess: that a hash table makes the work linear. Ten times the rows took 25 times as long, since the
tables outgrow the cache. The second version builds a table only when a row is out of order, and keeps one
copy of each label where the first kept two. It takes 13 to 14 times as long, in either order.

The generic reader passes over a catalogue four times, once for each axis, map and parameter. A one-pass
reader for clearing alone was not built: it would be a second implementation, to save part of 0.1 s.

Python has no reader of its own, and sends the bytes to the node. There the catalogue is already loaded,
and 200,000 rows took 0.03 s from a file and 0.16 s from a frame of `Decimal`s; 2,000,000 took 0.50 s and
1.38 s.
