# A subtotal that repeated its cell was added

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** 400, 200 and their `Subtotal` of 600 were certified as 1,200.00.
- **Cause.** Only a blank or unknown cell showed a row of totals.
- **Fix.** A row is refused if an unread column says `Total` or the like, unless all rows do. So is the sum of the rows above it, if it has that word among others, or lacks a value that all other rows have.
- **Tests.** `a_subtotal_that_repeats_its_cell_is_not_added`.
- **What lost.** Any field with the word: total return swaps have it.
- **Cost.** A counterparty named Total needs `--ignore`. A subtotal with no mark at all has [its own entry](files-unmarked-subtotal-added.md).
