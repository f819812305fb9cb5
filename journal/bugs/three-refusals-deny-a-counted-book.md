# Three refusals passed for "this book did not count"

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Python's `night` raised `RefusedError` for a revoked token. The rerun of a token that may only file exited 4 if it had a new key. So did `night --session NAME@ROSTER`.
- **Cause.** The job asked for tonight's name outside its handler. The node took figures that it had not compared for others. It looked for an approval under a result's other name.
- **Fix.** The handler covers the whole job. `taken` has `may_count` unless the sender may read the book or has its key. Another name of a result exits 2.
- **Tests.** `test_pythons_job_takes_a_revoked_token_for_no_word_on_its_book`, `test_a_books_key_and_totals_can_be_kept_out_of_the_list_of_processes` and `test_another_name_of_a_result_does_not_deny_the_book_that_counted`.
