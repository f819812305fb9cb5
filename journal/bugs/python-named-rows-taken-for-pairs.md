# Rows with two named columns were taken for cells and amounts

- **Found by** a model acting as a tester.
- **How it showed.** A `sqlite3.Row` of `cell,trade_id` filed the id.
- **Cause.** Only named tuples' names were known.
- **Fix.** Rows of databases, NumPy and Spark go by their names, which must be the same in all. Only a tuple, a list or an array is a bare pair.
- **Tests.** `test_any_other_shape_is_refused_with_its_cause`.
