# Control totals above the header, or before closing prose, were not checked

- **Found by** a model acting as a tester.
- **How it showed.** A wrong `rows=5 net=7` there passed as a title or a notice.
- **Cause.** Only the last line was looked at.
- **Fix.** Any such line is checked, and the files of a book must state one date.
- **Tests.** `control_totals_count_wherever_they_stand`.
