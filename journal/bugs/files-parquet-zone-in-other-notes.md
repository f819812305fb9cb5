# Parquet times still lost their zone

- **Found by** a tester (a model).
- **How it showed.** `--where as_of=2030-01-31` kept 1 February's midnights of Tokyo, as INT96, in a struct, or from fastparquet.
- **Cause.** Only top-level fields of Arrow's note were read, and INT96 never counted as UTC.
- **Fix.** Arrow's note is walked beside the schema. Without it, those of pandas and Spark are read. A time whose zone is not understood is refused where it is used.
- **Tests.** `test_a_files_zone_is_found_wherever_it_is_noted`.
