# A file that shows its fault is refused

> **Since then.** Unmarked subtotals are found [in any run of rows](subtotals.md).

## Problem

[Layouts](layouts.md) ended all guesses at what a column means. Four checks went with them that were no such guesses, but arithmetic on the
file's own rows. So 0.4.0 certified subtotals twice, turned signed shorts into longs, and read `1,900.50` as 1, unless control totals were given.

## Options

| Option | Against | |
| --- | --- | --- |
| Demand control totals in every layout | It stops every job, and teaches totals that are computed from the file | Lost |
| Refuse any amount whose id is blank | Only the sender knows which ignored column is an id. Comments are mostly blank | Lost |
| Refuse any negative amount under `--negate` | One reversal would stop the night's job | Lost |
| New rules | Those of 0.3.0 had been through several passes of testers, for false alarms too | Lost |
| The rules of 0.3.0, each with its own way out | A sound file may need one more option | **Chosen** |

In 0.3.0 the way out was `--ignore`, which every such column now has. So a split number needs `--splits none`, and a sum `--subtotals none`.

A stated net that is met also settles these doubts, so a job that takes it from the accounts is never stopped by chance. A gross does not, since reversing a
lone row's sign leaves it the same. A book that is only compared with its receipt raises no doubt either: an earlier version may have filed it.

## What stays a limit

Each of these has the very bytes of a sound book, so any reader that refuses the one refuses the other.

| Faulty file | Its sound twin |
| --- | --- |
| Cut at a line's end | The book of a bank without those last positions |
| 100, 200 and their unmarked sum | Three trades |
| `1,234` before a column of quantities, in a row that omits its own | An amount of 1 and a quantity of 234 |
| A netting set's figure, with no id, above trades that it does not sum | A position that has no id |
