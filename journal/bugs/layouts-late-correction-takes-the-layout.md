# After a late correction under a new layout, the counted book's job exited 4

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Revision 2 was saved, and missed the cut-off. `receipt` said that revision 1 counted, and its job that it did not.
- **Cause.** Only the night's newest note of a layout was looked at, which was the correction's.
- **Fix.** The note is looked up by the book's terms and revision.
- **Test.** `test_a_late_correction_does_not_take_the_layout_of_the_book_that_counted`.
