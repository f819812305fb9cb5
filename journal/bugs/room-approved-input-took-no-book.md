# Approval took an input for which no book could be submitted

- **Found by** a tester (a model), on real processes.
- **How it showed.** An input over two axes of 2,100 positions was approved, and every `submit` exited 2.
- **Cause.** The reader of books had a limit that approval did not know.
- **Fix.** The reader takes any book that the plan has room for. A first fix refused such an input at approval, but a book of that length could already be sent as bare figures, and the manual promises it.
- **Test.** `a_book_may_be_longer_than_any_public_table`.
- **Cost.** None.
