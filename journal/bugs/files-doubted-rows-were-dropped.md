# `--where` and `--footer skip` dropped rows that may belong

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A pivot export gave a date or a part of the cell once. Its later rows were left out, and a breach was certified as none. So were rows with `#N/A`, `fx` for `FX`, `1,0` for `1` or a time in another zone, and a last row with a stray comma.
- **Cause.** A line counted as a row only if its cell was in the catalogue, which is just what such a fault undoes. A filter on a label doubted only blanks.
- **Fix.** A line with an amount is a row, unless it says that it is a total. A bare day has the zone of the first row that it keeps. Zones an hour apart pass for summer time. The cost: a total with no such word now needs `--footer skip` or `--ignore`, as it does without a filter. A second tester showed that `Total Return Swap` passed for a total, which is mended. So is [a last row with a blank cell](files-footer-took-a-blank-cell.md).
- **Tests.** `doubts::` in `crates/tables/tests/exports`.
