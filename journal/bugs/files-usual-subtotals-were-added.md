# The usual layouts of subtotals were still added

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** A pivot table with two desks, a `ROLLUP`, totals at the end and totals on top each certified two or three times the true net.
- **Cause.** A marked row was compared with a running sum that held the earlier subtotals. One that failed then cleared the whole column.
- **Fix.** Marked rows are kept, and compared at the end with the unmarked rows above them, below them and in their whole entry. A column is refused if its sums outnumber its other marked rows.
- **Tests.** `subtotals_are_known_wherever_they_stand`.
- **Cost.** A table with unread columns takes 20 bytes more for each entry, and up to about 80 MB for marked rows. Past that, a column is judged by its first ones. Time was not measured. A first attempt also compared a blank row with a sum that held other blank rows, and refused a plain book.
