# A file of holidays with CR line ends kept only its first date

- **Found by** two models acting as testers, on real processes.
- **How it showed.** `schedule set` exited 0 with one holiday, so the order approved nights on the others.
- **Cause.** `str::lines` does not end a line at a lone CR.
- **Fix.** The file goes through `plain_lines`, as a program does.
- **Test.** `a_holidays_file_has_one_date_on_a_line`, with a new case.
- **Cost.** None.
