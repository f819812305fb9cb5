# Rules that were narrowed to refuse less let shorts, two days and two currencies in again

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** A flag with one `None`, `flag_short`, initials under `buy`, midnight dates in two files, `end_of_business_date`, and `base_ccy` without a pair were all added up.
- **Cause.** To spare [four ordinary books](files-third-pass-of-sides-and-subtotals.md) an `--ignore`, we had made exceptions that were far wider than those books.
- **Fix.** Each exception now names its case: a `quote_ccy` beside `base_ccy`, a column named as a time, `unit` or `maturity` beside `business`. One word for yes or no makes a flag.
- **Tests.** New rows in the tests of `layouts.rs`.
- **Cost.** None beyond the first rules'.
