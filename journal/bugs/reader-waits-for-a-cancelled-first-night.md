# A reader whose first night is cancelled waits until its timeout

- **Found by** a model acting as tester, on real processes. It was known issue 156.
- **How it showed.** `reader fetch --wait` exited 5, where a reader that has had a result exits 4 at once.
- **Cause.** A listener answered only the keys that some result's terms have named. A cancelled night's terms are erased.
- **Fix.** A bank names the readers of the terms that it approves in its records, as it does those of discarded results. That needs no new table, and restored and new members get the names with the records.
- **Test.** `test_a_reader_is_told_that_its_first_night_is_cancelled`.
