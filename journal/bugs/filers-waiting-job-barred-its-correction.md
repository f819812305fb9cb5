# A filer's waiting job locked its own correction out

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Both had timed out and ran again. Neither book was sent, and the filer was absent.
- **Cause.** [The first job waited](filers-taken-book-counts.md) for the correction's receipt with the night's lock.
- **Fix.** A job that can send nothing takes the lock only to save a receipt.
- **Tests.** `test_a_job_that_waits_for_its_correction_does_not_bar_it`.
