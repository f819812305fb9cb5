# `publish` took limits in another currency than the series has

- **Found by** a model acting as a tester, on real processes. It was known issue 122.
- **How it showed.** A workbook's one changed limit had the format of yen. It came into force in a series in dollars, with no review, and a breach was certified as none.
- **Cause.** A catalogue was held only to the currency that the same command named. `publish` names none, and `schedule set` got the series' own after it had read the file. A limit's column was never held to it, nor was a catalogue that came as `--table`, or the `currency` of a publisher's program.
- **Fix.** Each of those reads its tables in the series' currency. A publisher asks its listeners for that before it signs, if its files show any currency, and goes by most of them.
- **A second tester** showed that this read a piped catalogue twice, and missed the `--table` of a clearing program that names no currency. Files are now loaded once, and those limits are held to the series' currency too.
- **Options that lost.** The currency inside the signed tables: banks' own copies and those of 0.4.0 would no longer match a publication. A check by the listener that takes it: one liar would carry the slip.
- **Cost.** One more request, for such files only.
- **Tests.** `test_a_series_takes_no_limits_in_another_currency` and `a_catalogue_is_held_to_its_currency_as_a_book_is`.
