# A bank that was down was not warned of older tables

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** It missed a night that ran on older tables, and a change of terms. Its result and report lacked the warning that the others had.

**Cause.** It takes the publication from the list of nights, which new terms clear.

**Fix.** In part. The ledger keeps the last night's tables across new terms. If those build that night's very job, the node notes their publication. It counts as outdated if any newer one exists by then, which errs towards the warning. Earlier nights need the ledger to keep its list, which is a new rule, and so are known issue 300.

**Test.** `test_a_bank_that_was_down_is_warned_of_older_tables_after_new_terms`. The next test is expected to fail.
