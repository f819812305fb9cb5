# A threshold that was eased on the left of `> limit` gave `cured`

- **Found by** a tester (a model).
- **How it showed.** `abs(net) - 100` became `- 900`, with the same books.
- **Cause.** Two nights were comparable if both had the limit on the right.
- **Fix.** They are so only if both hold the plain net against the limit in one currency, or have the same job.
- **Tests.** `test_a_threshold_that_is_eased_on_the_left_cures_nothing`.
- **Cost.** A program that converts at daily rates says `unconfirmed` for one night in place of `cured`. A rate cannot be told from a haircut.
