# After `schedule clear`, the job of the book that counted exits 2

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Its rerun was read with no layout.
- **Cause.** A cleared order's layout is kept only while its night takes books.
- **Fix.** None yet.
- **Tests.** `test_a_counted_books_job_runs_again_after_its_order_is_cleared` is expected to fail.
