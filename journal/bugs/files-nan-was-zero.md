# A Parquet NaN in a difference was certified as zero

- **Found by** a tester (a model).
- **How it showed.** `--column amount=Asset-Liability` gave -5000.00 for NaN and 5000. 0.4.0 refused the file.
- **Cause.** An earlier fix spelled NaN as a blank, and a blank side of a difference is zero.
- **Fix.** NaN is spelled as in CSV, and refused as an amount. So it is in Arrow, Polars, pandas' nullable columns and as a `Decimal`. A plain Python float stays a blank, as in 0.4.0: pandas has no other for an empty cell, also in the rows that it gives out.
- **Tests.** `test_nan_is_no_blank_side_of_a_difference`, `test_nan_is_a_blank_only_where_pandas_has_no_other`.
