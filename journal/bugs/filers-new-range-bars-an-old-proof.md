# A filer got no proof once its layout's range had moved

- **Found by** a model acting as a tester.
- **How it showed.** The repeat of a book that had counted exited 2.
- **Cause.** `filer submit` always checked the book as a new one.
- **Fix.** Once the night's signed end is in the folder, the book is only compared with it. So is one with the figures of the folder's receipt, since a listener may still offer a night that has just ended.
- **Tests.** `test_a_filers_named_range_holds_until_its_book_has_counted`.
