# A bank that left kept its book of a night that never ran

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** A bank submitted for a night that had not opened, and was then removed. Its figures stayed in the archive, and no command erased them.
- **Cause.** The report's copy of a book without a result is erased only once the node has caught up, which a leaver never does.
- **Fix.** A node that has left expects no further result, and erases such books. A second tester found that I had missed those of nights that an upgrade interrupted.
- **Tests.** `a_bank_that_leaves_erases_its_book_of_a_night_that_never_ran`, `a_bank_that_leaves_erases_its_book_of_an_interrupted_night`.
- **Cost.** None.
