# The book that counted was said to lack a late correction

- **Found by** a model acting as a tester.
- **How it showed.** The same file came after the cut-off, under the next revision.
- **Cause.** The refusal was noted without a look at the figures.
- **Fix.** They are compared for a sender that may know, and nothing is noted if they are the same.
- **Test.** `test_the_book_that_counted_is_no_late_correction`.
