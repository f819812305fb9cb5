# A counted book's job exited 3 for ever

- **Found by** a model acting as a tester.
- **How it showed.** The node crashed between a book's acceptance and its receipt, and came back after a change of roster.
- **Cause.** Only a night's own roster signs receipts, and a book without one was `interrupted`.
- **Fix.** A book that the certificate names is `accepted`, with no receipt. The certificate stands for that.
- **Test.** `test_a_counted_books_job_succeeds_after_a_crash_and_a_new_key`.
- **Cost.** A client must allow for a null `receipt`.
