# An unquoted 1,234.50 was read as 1 if its row left out a last column

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** Under `cell,amount,note`, the row `acme/fx,1,234.50` counted as 1.00. A limit was cut alike.
- **Cause.** Only a row's width showed a loose comma, and the piece took the place of the omitted field.
- **Fix.** A row is doubtful if a comma without quotes joins two of its fields into a number, and the column after the amounts holds a number. It is read only if rows beyond doubt have values of the same shapes in those columns. Python's client quotes every field of a frame.
- **Tests.** `an_unquoted_comma_does_not_fill_a_column_that_its_row_omits`, `an_unquoted_comma_does_not_split_a_limit`, `test_a_frames_columns_are_not_taken_for_a_split_number`.
- **What failed.** The same rule for `group_limit` refused an ordinary catalogue with `100,150.00`. A column that is read is now taken to hold whole numbers, and decimals too where limits are written whole.
- **Cost.** A file whose every row is like `900,101.25` needs `--ignore`. A file with a column after its amounts is walked once more. [Some such rows still pass](open-files-that-look-sound.md).
