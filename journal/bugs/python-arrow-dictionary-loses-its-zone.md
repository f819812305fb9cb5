# An Arrow dictionary of times was sent in UTC

- **Found by** a model acting as a tester.
- **How it showed.** A filter for 31 January kept the row of 1 February.
- **Cause.** Only a column's outer type was looked at.
- **Fix.** Dictionaries are decoded, and structs flattened, first.
- **Tests.** `test_every_form_of_a_book_gives_its_figures`.
