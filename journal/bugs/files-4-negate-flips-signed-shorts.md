# `--negate` turned signed shorts into longs

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** With one negative long, signed shorts were all flipped. A row with `SHRT` beside `Short` counted as long.
- **Cause.** The check for signed rows also demanded that no other row be negative. A third value mattered only if nothing matched.
- **Fix.** The matching rows are judged alone, by their number and their sum. A third value is refused, and so is one with the named side's initial. If nothing matches, the column must hold the known opposite.
- **Tests.** `negate_refuses_signed_rows_and_third_values`.
- **Cost.** A book with a side such as `Flat` and an amount needs `--ignore`, which also turns off the other checks of that column.
