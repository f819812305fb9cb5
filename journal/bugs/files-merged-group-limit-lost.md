# A group's limit was lost with a row that was left out, and a breach certified as none

- **Found by** a model acting as a tester.
- **How it showed.** A limit of 600, merged down a group whose first row `--where` left out, became the default of 2,000.
- **Cause.** A merged copy was read as blank, and a group without a limit takes its default in silence.
- **Fix.** A group takes the default only if no row of it has a limit, whether that row is read or not. Reading the copy would have mended workbooks only, and CSV files had the same fault.
- **Tests.** `a_groups_limit_is_not_lost_with_a_row_that_is_left_out`, and the test of merged labels.
- **Cost.** Such a catalogue is refused, and must repeat the limit.
