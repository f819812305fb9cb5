# `--where` took codes for dates, and `2.0` for `2`

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** `book=10.1.20` also kept the book `10.01.20`, and `desk=2.0` the desk `2`. In the other direction, `dt=20300131` dropped rows spelled `2030-01-31`.
- **Cause.** Any value that parsed as a day was one, except eight digits under an unknown name. Whole numbers were compared without their `.0`.
- **Fix.** Three short numbers or a row of digits are a day only under a name of dates, which now includes `dt` and `trade_date`. Elsewhere another spelling is neither kept nor dropped, but refused.
- **Tests.** `a_filter_takes_no_code_for_a_date_or_a_number`. An assertion that `7` keeps `7.0` became one that it is refused.
- **Cost.** Such a book needs `--ignore`.
