# The check for split numbers refused sound books on some nights

- **Found by** a model acting as a tester of [that check](files-split-number-fills-an-omitted-column.md).
- **How it showed.** One comment in 2,000 rows refused a book, if its row had `5,250.00` as lots and amount. So did a date under `--where`, a quoted remark that repeated the two numbers, and a frame with the column `#cell`. Wide books took over six times as long.
- **Cause.** The check asked whether the row as it stands was new to its columns, but not whether the other reading fitted them. Python had come to quote the header too. The search for a second table went over the columns once for each.
- **Fix.** A row stands if its values fit their columns and the moved ones would not, or if a filter finds its value after the amount. The header is quoted as before. Each row's gaps are found once.
- **Tests.** `large_ordinary_books_are_read_on_every_night`, new rows in `an_unquoted_comma_does_not_fill_a_column_that_its_row_omits`, and `test_a_frames_first_name_may_start_with_a_hash`.
- **Two more of that tester's sound files** are read again: two equal trades beside a reversal, and `--where` on a label such as `17:00 final`.
- **What we missed.** Our trial on random books had comments in half of the rows, so every shape had been seen.
- **Cost.** A file with a doubtful row is walked up to three times for this check.
