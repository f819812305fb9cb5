# Each liar could store about 5 GiB on every node, outside the budget

- **Found by** a reviewer (a model), by reading the limits.
- **How it showed.** The caps on records, copies and deposits came to 165 GiB for 33 liars, on disks of 32 GiB.
- **Cause.** The caps were constants, and nothing held their sum against the disk.
- **Fix.** Each bank has a share of the spare disk. See [sharing the spare disk](../sharing-the-spare-disk.md).
- **Test.** `a_bank_fills_only_its_share_of_the_disk_and_is_not_told_that_the_rest_is_stored`, `copies_have_the_same_share_and_their_bank_is_told_that_some_are_left_out` and `tables_that_pass_one_banks_share_of_the_disk_are_fetched_once_more_banks_own_them`.
- **Cost.** An honest bank with far more records than the others can reach its share on tight disks.
