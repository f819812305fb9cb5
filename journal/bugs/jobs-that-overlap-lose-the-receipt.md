# Two nights' jobs in one folder left no receipt

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Last night's job removed tonight's receipt, and tonight's then exited 0 without one.
- **Cause.** The receipt was written only when it came.
- **Fix.** It is written again with the result.
- **Tests.** `test_a_job_ends_with_its_receipt_beside_the_last_nights_job`.
