# A lost disk lost terms that only its bank had approved

**Found by** a model acting as tester, on real processes.

**How it showed.** After `recover` the approval stood, but no node had the terms.

**Cause.** The ledger has only their digest.

**Fix.** `approve` returns only once another bank has approved the same terms, or a quorum stores their record. A first fix made that record only after 10 to 15 s, lest banks that approve together each send their catalogue to all. That fear was wrong: the log orders their approvals, so only the first is ever alone.

A bank whose records are full, or whose recovery key is in doubt, still approves without one. It can file no book either, and the others may need its approval.

**Test.** `test_terms_that_only_this_bank_approved_come_back_after_a_lost_disk`, `test_terms_that_wait_for_other_banks_come_back_and_then_go`.

**Cost.** One bank sends one record of the terms for each session that is approved by hand, and waits a round trip for it.
