# A subtotal with a blank remark was added if one trade had a blank remark too

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** 200, 200, their sum and a trade of 100, the last two without a `comment`, gave 900.00.
- **Cause.** [An exception](files-third-pass-of-sides-and-subtotals.md) let a tie pass in a column of remarks, to spare trades of 1m, 1m and 2m. The two files are the same.
- **Fix.** The exception is gone. The refusal names `--ignore comment`.
- **Tests.** `a_subtotal_without_a_remark_is_not_outweighed_by_one_trade`.
- **Cost.** Such trades need that option.
