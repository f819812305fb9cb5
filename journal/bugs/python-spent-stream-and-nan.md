# Python filed a spent stream as a nil return, and NaN as zero

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `check` and then `submit` of one Arrow reader filed zeros. NaN in a mapping of Polars or Arrow columns was a blank side of a difference.
- **Cause.** A spent stream still has its schema. Such columns were turned into plain floats.
- **Fix.** A stream without rows is refused, as are spent iterators for columns, which a later tester found, and those NaNs are no amounts.
- **Tests.** `test_a_stream_that_was_read_is_no_nil_return` and `test_nan_is_a_blank_only_where_pandas_has_no_other`.
