# Python took row numbers for cells, and misread Arrow's dictionaries

- **Found by** a model acting as a tester, who saw the first two once. The third showed while they were mended.
- **How it showed.** `frame["amount"]` was booked to the cells `0`, `1` and so on. A dictionary of float32 gave 20000000.37 as 20000000.00. In a mapping of columns, a null in a chunked one got another row's amount.
- **Cause.** Any index of a series without a name became the cell. Dictionaries went through objects or NumPy, which widens floats and fills in nulls.
- **Fix.** An index of integers needs a name, as in a frame. Refusing only a range would miss a filtered frame's. A column's type says whether it is narrow, and its values come from the column itself.
- **Cost.** A series whose cells are integers needs `rename_axis("cell")`.
- **Tests.** `test_a_series_row_numbers_are_no_cells`, `test_a_dictionary_hides_no_narrow_float` and `test_a_null_in_a_dictionary_is_no_other_rows_amount`.
