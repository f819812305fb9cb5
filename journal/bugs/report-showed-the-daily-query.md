# `report` showed the daily query, and no breach

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** With a second series, `report` took its result every morning. That has no report, so it gave no rows and exit 0, and ignored `--nights` and `--search`.

**Cause.** `latest` meant the last result of any kind.

**Fix.** For the three routes of a report, `latest` is the newest of the last 32 results that has one. An abandoned or discarded result ends the search. A trend or a search of a result without a report is refused. `--show` is not, as the daily job and the page ask for it of any result.

**Test.** `test_the_latest_report_is_not_that_of_another_job`.
