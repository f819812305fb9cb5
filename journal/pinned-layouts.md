# A layout pins its sample's shape

Since 0.6.1, columns and sheets are pinned by their [lasting names](lasting-names.md).

## Problem

The nightly reader worked out each export's shape anew. Three kinds of ordinary file gave wrong figures in 0.5.0: [subtotals](subtotals.md), columns in
folders' names, and currencies that a locale or a word names. Other guesses refused a sound book on one night, by that night's values.

## Decisions

| Question | Chosen | Lost, and why |
| --- | --- | --- |
| A partition's folders | They are columns, put before each row, so every option works on them | Refusing them leaves such a book with no way to be read |
| A folder around a whole book, such as `date=2030-01-31` | It needs a role, except under a layout of 0.5.0 | Asking only when folders differ misreads a night that has only `side=Short` |
| Parts that arrive without their paths | pandas' note names the lost column, if there are several files | In one file the note is often left from a column that was dropped |
| Names, numbers and locales of currencies | The crates `iso_currency` and `lcid` | A longer list of ours |
| Names that ISO lacks, such as `loonies` | `layout new` doubts unknown words where a unit would stand, and a person answers | Refusing them each night stops sound jobs |
| The sheet | `in-sheet` only checks its name | The option `sheet` would hide a second sheet on which the rows go on |
| The decimal point | `decimal-mark` only refuses the other mark | The option `decimal` would read a German night's `1.500` as one and a half |
| The header | Its names, in any order | Columns are found by name, so their order cannot change a figure |
| The last line | The number of lines with an amount below the rows | Their text changes with the date and the count |
| Groups that look alike | They are refused where a node takes new tables, unless the program says `allow lookalikes` | A rule of the ledger would stop series that have such a pair. An option of one bank would not bind the others |

A layout of 0.5.0 pins nothing, and is read as before. If its own lines name another currency, the probe refuses to stage, and names the step.

## What went, and what could not

The plan was to remove about 2,000 lines of guesses. That was missed: `crates/tables/src` grew from 10,700 lines to 12,200, with 250 removed.

- The check of a cell's first and last row (87 lines) went, for the search of all runs.
- Our list of rare currency codes went, for ISO's.
- Under a new layout, the looks of a footer's total are no longer judged. For a while a line `may-be-blank` did the same for a column's blanks, but it let [subtotals](subtotals.md#a-third-look) pass.

The other checks stay, because a session outside a series takes a book with no layout, and layouts of 0.5.0 must keep running. Each of those checks has
a recorded file that nothing else refuses there, such as a round sum beside a blank, or a total of risk that is no sum. They can go only once every book needs a pinned layout.

## Still open

Without a layout, a currency in a language other than English passes if its column's name is not known either, as in `--constant Valuta=036`. `layout new` does not
doubt that one, since `036` may as well be a branch.
