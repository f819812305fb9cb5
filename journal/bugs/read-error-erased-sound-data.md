# Two seconds of read errors erased sound data

- **Found by** a tester (a model), on real processes.
- **How it showed.** Reads gave EIO for 2 s. The bank's positions, and a result that its peers had discarded, were then gone for good.
- **Cause.** Three failed reads counted as damage, and a damaged value was deleted.
- **Fix.** Only a wrong checksum or a cut file deletes a value. One that cannot be read counts as absent until the next start, and stays in its file until it is replaced or removed. What stands in for unread positions lies in another table. More tries were rejected, as no time is long enough.
- **Test.** `test_reads_that_fail_for_a_while_erase_nothing` and `a_value_that_is_set_aside_is_back_at_the_next_start_unless_it_was_erased`.
