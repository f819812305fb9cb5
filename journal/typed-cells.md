# Typed cells, sides and control totals

> **Since then.** The rules on sides, further sheets, notices, formulas and copies below let wrong sums through, and were replaced.
> The entries `files-*` in [bugs](bugs/) say how, and [layouts](layouts.md) has since ended the guesses at sides.

## Problem

A model's trial with 16 small files, written as scripts and ledgers write them, found eleven that gave a wrong sum and no
warning. The worst was a workbook whose formulas nobody had calculated: it was filed as zeros, the bank was counted, and an
alert was missed. Most had one cause. A sheet was turned into CSV text, and the reader then guessed what the workbook had said.

## Keeping the types

| Option | Verdict |
| --- | --- |
| A second reader for workbooks | Not built. Every rule on headers, labels and filters would exist twice. |
| A tag character in front of each field | Not built. A cell's own text can hold any character. |
| The CSV text, and beside it one byte a field for its type | Chosen. Only numbers and the check of a row look at the type. |

The library gives a cell's format or its formula in one pass, not both, and merged ranges take a third. The first version
read formats in the main pass, and the rest on a second thread. A workbook with 200,000 formulas then took 1.22 s of CPU in
place of 0.73 s. Now the pass that measures the unpacked size also looks for traces of formulas and merged cells, and the main
pass reads formulas unless some format changes a meaning.

## Speed

`read_book` alone, over a catalogue of 200,000 cells. CPU seconds in a release build: the median of five runs that alternate
with the earlier release's reader, on a busy machine. Every net was the same.

| Book | Before | After |
| --- | --- | --- |
| CSV, 200,000 rows | 0.052 | 0.049 |
| CSV, 2,000,000 rows | 0.51 | 0.43 |
| The same with six columns | 0.68 | 0.65 |
| xlsx, 200,000 rows | 0.62 | 0.54 |
| xlsx, 1,000,000 rows | 2.66 | 2.12 |
| xlsx, 200,000 formulas and a merged title | 0.68 | 0.81 |

The last is slower: its merged cell costs a pass on the second thread. Its best wall time went from 0.72 s to 0.76 s. No sheet can
have 2,000,000 rows, so both readers refuse one; such a book is two files.

The new checks by themselves made CSV 5% slower (0.58 s to 0.61 s). A path for plain numbers in a machine word, with `memchr`
for line breaks, more than paid for that. The two were not timed apart. A float is now rounded to 15 digits only if it has more.

## What to refuse

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| A formula whose saved value is 0 | Refused if the workbook asks to be calculated on loading, as the writing libraries' do. | Always refusing: real zeros are common. Never: that was the fault. A script that does supply a true 0 is refused too. |
| A percentage | Refused. | Reading 4.25 or 0.0425: the program does not say which it wants. |
| A second sheet | Refused if it starts with an entry and no header. Otherwise the totals name it. | Only naming it: nobody reads a nightly job's output. Refusing any: most workbooks have notes or source data. |
| A column of sides | Known by its values, while no amount is negative. Initials count only as a pair. | Knowing it by name: `CdtDbtInd` and `D/C` are endless. Any single initial: ratings are B, C and D too. |
| `--negate` on a column that is all blank | Refused. | At first it passed as a book with one side. Rewriting a sample in 74 ways found it. |
| An unknown cell that looks like a known one | Refused, even with `--unknown set-aside`. | Setting it aside: it is a slip, and a real exposure. |
| Whether control totals count the rows set aside | Either way passes, if rows and net agree in the same way. | One way only: a ledger counts them, and `check` lists them apart. |
| Several files | Their rows add up. A copy, another currency or date, or a filter that fits only some is refused. | Reading them as one text: each has its own separator, decimal mark and columns. |

## Four silent misreads that a model's review found

| File | Was | Now |
| --- | --- | --- |
| Unsigned longs and shorts, with one reversal or a negative total that is set aside | One minus sign made the book count as signed, so the shorts were added. | It counts as signed if a tenth of the rows with a side are negative. Refusing every book with both sides positive would refuse market values, which have either sign. |
| One file of payables and one of receivables | Each had one side, so they were added. | A column's sides are collected over the book's files. |
| `Short sale` beside `Short`, with `--negate side=Short` | It was read as long. | Refused. |
| A second export with another separator, after a blank line | Up to 50 rows were dropped as notices, unless the cell came first. | A line with a known label in any field is no notice. |
