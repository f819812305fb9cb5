# A `file` token's refused books filled the bank's records

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** 60,000 books for closed nights took 91% of the cap in four minutes.
- **Cause.** Each new revision left a note, and each note is a record.
- **Fix.** Only a higher revision is news, and a night has at most three such notes. A further one changes the last on this disk, and makes no record.
- **Test.** `test_refused_books_leave_few_records`.
