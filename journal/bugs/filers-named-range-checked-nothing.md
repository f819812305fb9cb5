# A filer's `gross = held=LOW..HIGH` checked nothing

- **Found by** a model acting as a tester.
- **How it showed.** A book in cents was certified.
- **Cause.** The input is read as `amount`, and its range was looked up under that name.
- **Fix.** Both names count. A layout with no range for any of the book's inputs refuses it.
- **Tests.** `test_a_filers_named_range_holds_until_its_book_has_counted`.
