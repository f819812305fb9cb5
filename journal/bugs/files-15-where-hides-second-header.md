# With `--where` a second header was skipped, and the rows below were misread

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** In two joined exports, a notional counted in place of the amount.
- **Cause.** The second header did not meet the filter, so it was left out like any row.
- **Fix.** A row that is left out is refused if it has the header's names, unless it is the same header. A kept row of nothing but those names is refused too, since a list would take it for a label.
- **Tests.** `a_filter_hides_no_second_header`.
- **Cost.** None.
