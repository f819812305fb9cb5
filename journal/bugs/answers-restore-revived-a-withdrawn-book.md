# A restore brought back a book that `night` had called withdrawn

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The night was approved after all, and the backup's book counted.
- **Cause.** The withdrawal changed only the disk.
- **Fix.** It ends that revision in the ledger, and the refusal waits for that.
- **Tests.** `test_a_book_whose_job_exited_4_does_not_count`.
- **Cost.** A book for that night then needs a higher revision.
