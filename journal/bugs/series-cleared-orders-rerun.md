# After `schedule clear`, the job of the book that counted exited 2

**Found by** a tester (a model), on real processes.

**How it showed.** Its rerun was read with no layout.

**Cause.** A night's layout was that of today's order.

**Fix.** The node keeps the layout that read a night's book for as long as the result, and reads a repeat with it.

**Test.** `test_a_counted_books_job_runs_again_after_its_order_is_cleared`.

**Cost.** No record has it. After a lost disk, a repeat is read with the order's layout or its own.
