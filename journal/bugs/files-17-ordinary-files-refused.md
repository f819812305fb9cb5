# Eight ordinary files were refused

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** Wrapped or merged headers, a quoted comma after a space, a note of two lines, a stray cell far to the right, SAS and Db2 times, and a DOS end of file.
- **Cause.** Headers were read line by line, a sheet was padded to its widest row, and times were cut by position.
- **Fix.** A header goes on while its quote is open or its names are merged down. A sheet's row ends with its last cell. Hidden quotes are joined, and days are parsed.
- **Tests.** `ordinary_files_are_read`, `a_header_may_be_merged_down`, `a_stray_cell_does_not_widen_every_row`, `a_filter_keeps_every_spelling_of_its_day`.
- **What lost.** Reading any header as a CSV record: a stray quote in it would swallow rows. A line with a number ends it.
- **Cost.** None.
