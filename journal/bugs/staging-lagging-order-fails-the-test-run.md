# A bank whose order lagged failed the test run

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Its order still named a publisher that the others had just left. `stage` passed, and the test run failed.
- **Cause.** The test run took terms for those in force while their document lingered in the archive.
- **Fix.** The probe vouches for such an order if t banks at most have its terms, since over t must then set new orders to bring them back. Otherwise it makes the test run's own check, and refuses with the step.
- **Test.** `test_an_order_that_lags_passes_the_test_run`.
