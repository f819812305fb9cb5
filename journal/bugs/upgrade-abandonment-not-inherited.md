# The others upgraded past an abandonment that one bank held certified

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** As [K5](operator-K5-result-not-inherited.md), with a quorum's `abandon` in place of a result.

**Cause.** The refusal looked for a saved outcome, and a signer of an abandonment saves none.

**Fix.** A standing vote to abandon a session that has no certificate holds the upgrade back too.

**Test.** `a_bank_of_the_third_release_that_lacks_a_certificate_does_not_upgrade`.
