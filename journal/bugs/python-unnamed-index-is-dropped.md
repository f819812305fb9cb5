# An index without a name was dropped, whatever it held

- **Found by** a model acting as a tester.
- **How it showed.** A row labelled `Total`, two sides and two days were added up.
- **Cause.** Only a named index counted as a column.
- **Fix.** Only a last level of integers is taken for the rows' numbers. Any other needs a role.
- **Tests.** `test_any_other_shape_is_refused_with_its_cause`.
- **Cost.** Such a frame needs `ignore=[""]`.
