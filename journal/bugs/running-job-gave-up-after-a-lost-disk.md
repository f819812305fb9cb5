# A running daily job exited 2 after a lost disk, although its order had never changed

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The order had a date for its revision. The job sent its book again by itself, was refused, and the bank missed the night. By reading, a try that got no answer was also held against a later order with the same layout.
- **Cause.** Only revision 1 passed for an unchanged order, and a job that resent did not say which revision it had seen.
- **Fix.** The ledger's serial shows a first order, and the order's note accounts for later ones. The job sends `Tidewater-Order`. A doubt that `recover` may settle is `not-yet`.
- **Tests.** `test_a_running_job_whose_order_never_changed_outlasts_a_lost_disk` and `test_a_try_that_got_no_answer_is_not_held_against_an_order_with_the_same_layout`.
- **Cost.** None.
