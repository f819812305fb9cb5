# A book that had gone let a short night take the last room

- **Found by** a model acting as tester, by reading. It was then shown on real processes.
- **How it showed.** Disks held less than two nights. A bank submitted, and then lost its disk, or the night opened on other terms. Two more books got receipts from the last room, which no later night could then have.
- **Cause.** The budget counted banks' decisions on their books. Those keep a revision, and so outlive the book.
- **Fix.** A node says in the open session that it has a book to deal, and takes that back once it has none. That goes with the session, so the list of books that a switch had dropped is gone too.
- **Tests.** `test_a_book_that_has_gone_lets_no_short_night_take_the_last_room`.
- **Cost.** One more vote for a book that waits for disk or is late. A bank that is down still counts, as a liar that never deals does.
