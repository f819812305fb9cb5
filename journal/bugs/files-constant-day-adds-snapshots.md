# `--constant` with a day took any time of that day in zoned Parquet

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two snapshots of one day were added up.
- **Cause.** The fix for midnights in another zone dropped the time.
- **Fix.** Only that zone's midnight equals the day.
- **Tests.** `test_a_day_in_utc_is_not_taken_for_that_of_the_files_own_zone`.
