# Midnight in UTC passed for midnight in any zone

- **Found by** a model acting as a tester.
- **How it showed.** A filter for 00:00+01:00 kept two snapshots.
- **Cause.** A time at midnight was written as a bare day, by the Parquet reader and by Python. A Parquet file's own zone was not read either, so midnight in Tokyo was kept for the day before.
- **Fix.** A time with a zone keeps both. The zone that Arrow's writers note is read. Where it gives another day than UTC, a filter for a day refuses: to switch days would change a working job's rows in silence.
- **Tests.** `test_midnight_in_utc_is_not_midnight_elsewhere`, `test_a_day_in_utc_is_not_taken_for_that_of_the_files_own_zone`.
