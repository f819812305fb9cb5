# `frame.to_dict()` was read as its index

- **Found by** a model acting as a tester.
- **How it showed.** A book's net was the sum of its index.
- **Cause.** A column that was a mapping was iterated, which gives its keys.
- **Fix.** Mappings and sets are refused as columns, and so are series with different indexes.
- **Tests.** `test_any_other_shape_is_refused_with_its_cause`.
