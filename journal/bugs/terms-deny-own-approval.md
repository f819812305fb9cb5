# `terms` denied the bank's own approval

**Found by** CI, under load.

**How it showed.** `status` listed a session, and `terms` exited 4, as no member had approved it.

**Cause.** It looked only at the ledger, which the approval had yet to reach.

**Fix.** It falls back on the bank's own terms.

**Test.** `test_a_bank_reads_its_own_terms_before_the_ledger_has_them`.
