# A full disk or a crash left a book without its note and its positions

- **Found by** a model acting as tester.
- **How it showed.** The book counted, and its report lacked the `set-aside` warning and the positions.
- **Cause.** The node saved the copy, the key, the note and the layout in four commits after the engine had saved the book.
- **Fix.** They are one commit, on the engine's thread, between the command and the turn's own commit. So no book is saved without them, even if its client hangs up. The engine's commit spans two stores, so joining that would make it no more atomic. A crash between the two leaves a copy that the next book replaces, and a note that its revision was tried.
- **Test.** `test_a_saved_book_has_its_note_and_its_positions`.
- **Cost.** The engine waits for one more sync with each book, and the request for up to three fewer.
