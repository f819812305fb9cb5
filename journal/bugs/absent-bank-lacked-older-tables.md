# A bank that was down was not warned of older tables

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** It missed a night that ran on older tables, and a change of terms. Its result and report lacked the warning that the others had.

**Cause.** It takes the publication from the list of nights, which new terms clear.

**Fix.** The ledger keeps an entry for each of a series' last 400 opened nights, whatever its terms. Version 0.6.1 could only rebuild the last night's from its tables, which left known issue 300, and that code is gone.

**Tests.** `test_a_bank_that_was_down_is_warned_of_older_tables_after_new_terms` and `test_so_is_a_bank_that_was_down_for_two_nights`.

**Cost.** Up to 50 KB in each series' state.
