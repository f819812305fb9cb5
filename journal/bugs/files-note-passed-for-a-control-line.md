# A line of a quoted note passed for control totals

- **Found by** a model acting as a tester, on real processes. It was known issue 120.
- **How it showed.** A sound book was refused, with no line's number, since a line of an ignored note began with `rows=`.
- **Cause.** Control totals were looked for line by line, with no regard to quotes.
- **Fix.** A line within a row that has its amount and sound quotes is none. Counting quotes would not do: a lone one in a title would hide real totals.
- **Test.** `a_line_of_a_note_is_no_control_line`.
