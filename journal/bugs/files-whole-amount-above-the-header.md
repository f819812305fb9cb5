# A row above the header passed as a title

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `new/fx,900` above `cell,amount` was left out, with exit 0.
- **Cause.** A row of an unknown cell was told from a detail such as `Rows,2` only by its decimal mark.
- **Fix.** A line of the table's shape that adjoins the header is refused, unless it gives a date or the true count of rows, or the book has its stated net. Above a blank line it has the very bytes of a title.
- **Tests.** `rows_above_the_header_are_not_dropped`.
