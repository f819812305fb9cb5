# A retry that exported its book again still went into the next night

- **Found by** a model acting as a tester, on real processes, in the first fix for retries after midnight.
- **How it showed.** The job gzipped its export, so the retry at 00:10 had the same rows in other bytes. It was certified for the next night. So was a draft's retry after a correction, and a late correction's own retry.
- **Cause.** Other bytes under a revision that was no higher passed for the next day's book, and only the first run's time was kept.
- **Fix.** Any run soon after the last job's first or last run must name its night, unless it is plainly a retry. See [the design](../jobs-across-midnight.md).
- **Tests.** `test_a_retry_after_midnight_is_known_by_the_time_whatever_its_file`.
- **Cost.** A job that comes less than 12 hours after the last day's, or 20 after one that never ended, exits 2 until it is given `--session`.
