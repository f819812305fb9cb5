# An unquoted 1,900.50 was read as 1 again, if its row's id was a word or blank

[A later fix](files-x8-ids-comments-and-offsets.md) changed how lengths are compared.

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** Under `cell,amount,trade_id,comment`, the row `acme/fx,1,900.50,MANUAL` counted as 1. So did `acme/fx,1,900.50,USD` under `cell,amount,note,ccy` with `--where ccy=USD`.
- **Cause.** The fix for books that one comment refused let a row stand if its moved fields would not fit, and took any number to fit any column of numbers. Both readings were odd, and the wrong one won. A filter's value anywhere to the right also vouched for the row, though an inner field may be the one left out.
- **Fix.** Such a row stands only if its leading numbers have a shape that their columns have shown, at a length within one digit. A filter vouches only for the column right after the amount.
- **Tests.** `an_odd_id_does_not_vouch_for_a_split_amount`, `a_filter_further_right_does_not_vouch_for_a_split_amount`.
- **What failed.** Shapes alone would pass `1,900,MANUAL,Bob` among six-digit ids. The exact length refused a price of `101.25` beside `99.50`.
- **Still misread.** A piece that is like its column's own numbers, as `1,900` before quantities of three digits: see [the open bug](open-files-that-look-sound.md). Of 1,000 random books with a split amount, 69 are read, against 106 before. One of the 69 was refused before the fix for comments.
- **Cost.** With `--where` on a later column, a doubtful row needs `--ignore` as it does without. None of 1,000 random sound books, read without a filter, is newly refused.
