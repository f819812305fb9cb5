# A `(str, Enum)` was sent by its name

- **Found by** a model acting as a tester.
- **How it showed.** `negate` and `where` missed a side that equalled `Short`.
- **Cause.** `str()` gives `Side.SHORT`.
- **Fix.** A subclass is spelled as its base type is. A plain `Enum` may mean its name or its value, and is refused where it is used.
- **Tests.** `test_every_form_of_a_book_gives_its_figures`.
