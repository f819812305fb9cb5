# A book that a correction had replaced passed the auditor's commands

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The bank gave a proof that it had saved before its correction.
- **Cause.** `verify --book` succeeded on a receipt alone.
- **Fix.** It exits 6 without a certificate, unless `--accepted-only` is given.
- **Tests.** `test_a_proof_from_before_the_result_shows_no_book_to_have_counted`.
- **Cost.** A script that checks a proof before the result needs that option.
