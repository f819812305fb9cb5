# A crash in `approve` or `cancel` withdrew a book that had no receipt yet

- **Found by** a model acting as tester, by reading.
- **How it showed.** The book was saved, and was never dealt.
- **Cause.** The decision is saved in the archive, and the desk's note of it in the next commit. A decision without that note marks a backup.
- **Fix.** A decision that is still in the disk's outbox was made on that disk. None is sent before both commits are done.
- **Test.** `test_a_crash_in_an_approval_drops_no_book`.
