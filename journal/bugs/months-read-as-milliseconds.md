# `keep_results = "3ms"` discarded every result at once

- **Found by** a tester (a model).
- **How it showed.** The node took it, although it refuses `3m` as a likely slip for months.
- **Cause.** Only minutes were refused.
- **Fix.** Milliseconds are refused too.
- **Test.** `no_term_is_taken_that_could_be_meant_as_months`.
