# NumPy's narrow floats were filed without their cents

- **Found by** a model acting as a tester.
- **How it showed.** 654321.07 as `float32` was 654321.06 in rows or columns.
- **Cause.** Only `float` was known, and any other value was printed.
- **Fix.** Each width has its own bound, and a type that is not listed is unreadable.
- **Tests.** `test_any_other_shape_is_refused_with_its_cause`.
