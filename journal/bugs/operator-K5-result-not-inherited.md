# After an upgrade one bank had a night's certified result, and the others had none

**Found by** the developers by reading, and shown by a model acting as a tester of 0.2.0.

**How it showed.** Three banks were stopped just as the fourth had the certificate. They upgraded without it, and called the night interrupted.

**Cause.** The old chain ends at the highest certificate among the first quorum. An outcome that a member had signed counted for nothing.

**Fix.** A node that has an outcome without its certificate refuses to upgrade, and says to run the old release until it has one. Every quorum has an honest signer, so none gets past such a result.

**Test.** `a_certificate_that_one_member_holds_is_inherited_if_it_votes_in_time_and_else_is_late` now asserts the refusal first. The tester's script ends at that refusal, so it reports "not run".

**Costs and misses.** Certifying the outcome under the new release was the first idea. A verdict also names the inputs, which only the old ledger has, and that is not read. A straggler that was killed in that second needs `may_interrupt`.
