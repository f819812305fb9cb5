# A layout pins what lasts of a name

## Problem

Version 0.6.0 pinned a column with more than two digits in its name by its position, and a sheet with any digit not at all. It feared that the digits were a total or a date, which change each night.
Testers got a column of sides and another entity's sheet past such layouts, and wrong figures certified.

## Options

| Option | Against | |
| --- | --- | --- |
| Pin every name as it is | A job whose sheet or column is named after its day stops on its second night | Lost |
| Mask all digits | `C0030` is then `C0045`, and `Entity 2` is `Entity 3` | Lost |
| Pin a sheet only if no part of its name is a date | `Entity 2 2030-01-31` is then not pinned | Lost |
| Mask only what reads as a date or an amount | It needs rules for what does | **Chosen** |

| Where the names go | Against | |
| --- | --- | --- |
| In a new option | Version 0.6.0 refuses an option that it does not know, so no new layout would survive a step back | Lost |
| In `header`, `ignore` and `in-sheet` | This was built first. A tester went back to 0.6.0, which took `{date}` as it stands, and refused every night | Lost |
| Behind `#+`, which 0.6.0 takes for a comment | A layout has some lines twice | **Chosen** |

The rules are in `layout/names.rs`. Where a name could be either, it is pinned, since a refusal can be mended and a wrong figure cannot. So a week's number, `0131`, and a month in another language without its day, need `in-sheet = *`.
Some names cannot be told apart: `Entity 2 Jan 2030` reads as the second of January, and `Company 2030` as a year. `layout new` says how it has pinned such a sheet, and the person can write the exact name.

## Layouts that 0.6.0 saved

The true name is nowhere in them. To warn would leave the bug in place, and to learn the name from the next book would trust that very book. So a book is refused if it relies on the missing name, unless it meets a control total for its net.

| The layout has | The book is refused if |
| --- | --- |
| `#3` in `header` and `ignore` | That column has a role only by its position, and its name is no amount |
| No `in-sheet` | Its sheet's name has a number that is no date. If the layout shows no decimal mark, the sample was probably a workbook, and a name without a date is refused too. `Sheet1` and the like always pass |

Such a layout from a dated sheet still takes any other dated sheet, so the changelog asks for `layout new` there too. A new layout from a text file says `#+ in-sheet = *`, which tells it from these.

## Cost

A job whose saved layout lacks a name is refused from the upgrade on, until somebody runs `layout new`. A tester called that a regression, and it is one for every such job whose export has not changed. We keep it, since the same layout takes a changed export too.

After a step back, 0.6.0 reads a new layout as one of its own, with its own bugs. If it stores that layout again, the true names are lost, and 0.6.1 then asks for `layout new`.

## Wrong guesses

- Short dates were first masked wherever they stood. Supervisors' templates such as `C 09.01` and `S.02.01.02` read as dates, so digits after a single letter stay.
- `ignore = {number}` first ignored every column with a number for its name, so a new column of sides passed, which 0.6.0 had refused. A tester found that. A bare number is now a code, and each `{date}` stands for one column.
- Any six digits were a date, so `Entity 110210` was not pinned. The year must now be from 2021 to 2049.
- The leftmost date in `Entity 2 31.01.2030` is `2 31.01`. The longest is taken.
