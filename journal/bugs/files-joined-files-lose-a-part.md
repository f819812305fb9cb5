# Of two joined Parquet files or workbooks, one was read

- **Found by** a model acting as a tester.
- **How it showed.** `cat part-* | tidewater check -` gave one part's net, and exit 0.
- **Cause.** Both formats are read from their ends, and nothing checked that the end accounted for the whole.
- **Fix.** An archive must start at the first byte and end at the last, but for padding. In Parquet no file may begin outside the columns, pages must fill each column, and the counts of rows must agree. A search of the whole file for `PAR1` lost, since that is also a desk's name.
- **Tests.** `test_joined_files_are_refused`.
