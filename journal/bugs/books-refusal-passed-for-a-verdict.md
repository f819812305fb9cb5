# `night` and `submit` exited 4 for a book that counted

**Found by** models acting as testers, on real processes.

**How it showed.** Both exited 4 once the result was discarded. In one of 66 nights `night` did so after its node was restored while it waited for a correction. `submit` did after a lost disk, and beside a correction that then failed.

**Cause.** A refusal only says that nothing was filed. `submit` took it for a verdict. `night` weighed it, in Rust and again in Python, against up to four later answers of other moments. By reading, a restore between those had two ways to exit 4: any of them could be refused too, or show the certificate with no revision, and the old refusal was then passed on.

**Fix.** The node weighs each refusal of a book, in `book_doubts.rs`, and marks it with `may_count`. Clients send the book again if that is passing, and exit 1 if it is lasting. Whenever anything else suggests that a book does not count, they send it again and take that answer. Their own rules are gone, and so is the engine's rule for a rotated key. A book that has counted is not denied by a later failure to save its result.

New codes in place of the field would have changed what `taken` means to programs that only want to know whether to go on filing.

**Test.** `test_no_job_denies_a_counted_book_once_its_result_is_discarded`, `test_submit_denies_no_counted_book_after_a_lost_disk`, `test_a_job_that_awaits_a_correction_heeds_no_refusal_but_its_books`. In the last, a proxy gives the restored node's passing refusal. The tester's own night was not reproduced.

**Cost.** One more question to the engine for each book. After a lost disk, `submit` with the standing revision and no key waits for `recover`.
