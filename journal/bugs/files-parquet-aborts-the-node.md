# A small Parquet file aborted the node

- **Found by** a model acting as a tester.
- **How it showed.** 20,000 nested groups overflowed the stack. A file of 1,242 bytes with shared prefixes took over 3 GiB.
- **Cause.** The library trusts what a file states, and neither failure unwinds. Reading it showed more of the kind: a page's unpacked size, a gzip stream, a list of lengths, long paths, and a workbook's styles.
- **Fix.** [Each size is bounded first](../bounds-on-parquet.md). A panic of the library for workbooks is now caught too.
- **Tests.** `test_no_size_that_a_file_claims_is_trusted`, `test_no_workbook_takes_the_program_down`, and the fuzz targets `parquet` and `workbook`.
- **Cost.** New limits on columns and the footer. A gzip page is unpacked twice.
