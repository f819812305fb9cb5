# A book was erased because its opening could not be read

- **Found by** a tester (a model), on real processes.
- **How it showed.** Reads failed for a second during a night. Its report then lacked the positions in cells, for good.
- **Cause.** Without the opening no copy passed for the book that counts, so all were erased as drafts. So was a copy that could not be read.
- **Fix.** After damage, copies stay while the opening is lacking. One that could not be read stays until the next start.
- **Test.** `test_a_book_stays_while_its_opening_cannot_be_read`.
