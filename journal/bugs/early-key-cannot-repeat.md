# A job that once ran too early could not repeat the book that counted

**Found by** a model acting as a tester, on real processes.

**How it showed.** A keyed job ran before the approval. The operator filed the same book by hand. After the cut-off the job's retry exited 4.

**Cause.** The operator's book marked the key as overtaken, with no submission. A closed session looked only for that key's submission.

**Fix.** Such a key is treated there as no key, and so can repeat the book that counts. That costs nothing.

**Test.** `test_a_job_that_ran_too_early_repeats_the_book_that_counted`.
