# Python's `night` saved the certificate as `receipt.json`, which `verify` refused

**Found by** a model acting as tester, on real processes.

**How it showed.** For a book that counted with no receipt, `verify` exited 6 on the genuine folder. So it did after `receipt --out`.

**Cause.** Python's `Submission.receipt` falls back to the certificate, and `verify` knew that only under its own name.

**Fix.** The job saves only the receipt that the node gives for the counted book. `verify` takes a signed copy of the folder's certificate.

**Test.** `test_a_counted_books_job_succeeds_after_a_crash_and_a_new_key`.
