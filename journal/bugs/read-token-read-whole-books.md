# A `read` token read the bank's whole books

- **Found by** reading, by a model.
- **How it showed.** With the default settings, `report --group` and trends gave a token every cell's position. Version 0.3.0 gave only the report's rows.
- **Cause.** The node began to keep whole books, and showed them to whoever may read a report.
- **Fix.** Only the owner gets a position that has no row, unless `tokens_read_books = true`.
- **Test.** `test_a_token_reads_no_whole_book_unless_its_owner_lets_it`.
