# `recover` succeeded although results were lost

- **Found by** a tester (a model), on real processes.
- **How it showed.** A bank kept results for longer than its peers, and lost its disk. `recover` exited 0, and nothing said to use the backup.
- **Cause.** It asked only for rosters with missing certificates, and not for results that were passed over.
- **Fix.** The status lists those as `lost_results`, unless the bank had discarded them. `recover` then exits 4.
- **Test.** `test_recover_names_a_result_that_only_the_lost_disk_had`.
