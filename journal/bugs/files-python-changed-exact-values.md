# Python changed an exact float32, and a moment in another zone picked the wrong day

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** 1234567.25 was certified as 1234567.20. A `where` of midnight in UTC kept the next day's row of a column in New York time.
- **Cause.** Every narrow float was sent in its shortest spelling. Every midnight lost its time and zone.
- **Fix.** A float whose neighbours are over a cent apart is sent exactly. A moment is converted to the column's zone, and keeps its time unless the column has only days. A number is spelled as the column's equal one.
- **Tests.** `test_a_narrow_float_that_is_exact_is_not_changed`, `test_a_moment_finds_its_own_rows`, `test_a_whole_number_finds_its_float`.
- **Cost.** One more pass over the column for such a filter. A smaller float32 with over two places still takes its shortest spelling.
