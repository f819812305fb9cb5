# `filer submit` said `taken` of the book that then counted

- **Found by** a model acting as a tester.
- **How it showed.** A job ran again while neither its book nor the correction had a receipt.
- **Cause.** A higher draft's file alone made it `taken`.
- **Fix.** A book that this folder has sent waits for the seat to settle.
- **Test.** `test_a_filers_book_that_was_called_taken_does_not_count`.
