# A night's room to keep left the open nights no disk for books

- **Found by** a model acting as tester, by reading. Another then showed it on real processes.
- **How it showed.** Two nights were open on a disk that was nearly full of kept ones. The second was allowed to keep, and then neither could take a book.
- **Cause.** The room to keep left the disk for one whole night. It left out what the other open nights hold for their terms, which none gives back before one has run.
- **Fix.** It counts that too. The second night then runs, and keeps nothing.
- **Test.** `a_night_keeps_only_if_one_of_those_that_are_open_can_still_take_its_books`.
