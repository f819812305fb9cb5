# One reversal in ten rows made shorts count as longs, and two dates were added up

- **Found by** a model that read the documented limits, and showed them on real nodes.
- **How it showed.** A cell that netted to 0 counted as 1,600.00. Two days under `reporting_period` were added.
- **Cause.** Negatives were counted over both sides together. Dates were known only by a list of names.
- **Fix.** Amounts are signed only if over two thirds of one side's are negative, in every file, and the other's are not. A column that mostly holds dates must have one day, unless its name makes them a trade's own. The list of names now says what may differ, so a gap in it costs a refusal.
- **Tests.** `reversals_do_not_make_a_book_signed`, `dates_and_currencies_are_known_by_their_values`.
- **What lost.** Passing books with many negatives on both sides: a log of cancelled and rebooked trades looks the same. Naming such dates in the totals: nobody reads a nightly job's output.
- **Cost.** Market values beside a column of sides need `--ignore`, and so do a trade's dates under an unknown name.
