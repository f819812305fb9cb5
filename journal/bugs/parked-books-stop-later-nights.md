# One bank's books in parked nights stopped all later ones

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** One bank filed on three holidays. The next night, for which all filed, never fitted the budget.
- **Cause.** A night took a book if that night fitted, and the receipt then held the disk for good.
- **Fix.** Until a quorum has submitted, a book is taken only if a whole further night fits beside all such books.
- **Tests.** `test_one_banks_books_in_parked_nights_stop_no_later_one`, `nights_in_which_one_bank_files_leave_the_disk_for_one_that_a_quorum_files_in`.
- **Cost.** On a disk for little more than one night, banks' and filers' receipts wait for that quorum.
