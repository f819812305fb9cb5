# With `--round`, a subtotal was added to its rows

- **Found by** a model acting as a tester.
- **How it showed.** Rows of 100.1262 and 200.1273, and their sum with a blank trade, were certified as 600.51. So were sums marked `All desks` or `FX_Total`, sums by desk at the end of a file, and a sum beside one real row with a blank trade.
- **Cause.** The check added amounts that had been cut to cents, and wanted an exact match with rows that stand together.
- **Fix.** It compares millionths of a cent, and allows for a sum that was rounded by itself, up to one part in 10,000. An entry's marked rows also count if together they equal its other rows.
- **Tests.** `a_subtotal_is_known_although_parts_of_a_cent_carry`.
- **Cost.** A true position without a mark that happens to be such a sum needs `--ignore`. A subtotal with no mark at all is still not seen.
