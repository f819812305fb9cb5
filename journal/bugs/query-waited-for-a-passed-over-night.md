# A query waited for a night that was passed over

**Found by** a model, as a lead that spoke of a day's wait. Its test first showed it, as a query that had no result after 90 s. By reading, the wait was ten minutes. No wait of a day was found.

**How it showed.** Nobody filed for one night of a series, and the next one ran. A query of both did not start.

**Cause.** A node puts off its vote to seal a query until it has its shares of every night that may still come.

**Fix.** It does not wait for a night that the ledger has passed over. That night is missing, and the result says so.

**Test.** `test_a_series_does_not_wait_for_a_night_that_nobody_has_filed_for`.
