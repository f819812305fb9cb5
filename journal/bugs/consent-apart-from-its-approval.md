# The consent to forget did not go with its approval

- **Found by** a model acting as tester, on real processes.
- **How it showed.** An outage dropped the consent while the approval landed. A later approval without the option exited 0, and kept the earlier consent.
- **Cause.** The consent was a second vote, which the node held only in memory, and cast after the approval had landed.
- **Fix.** It is part of the approval's value, and that vote is gone. So another word on it needs a higher revision, as any decision does. A new approval of the same timed change goes on holding nights back.
- **What lost.** To amend the approval under its revision. A retry of the earlier command would then undo the later one.
- **Tests.** `test_the_consent_to_forget_outlasts_an_outage_with_its_approval`, `test_no_approval_without_the_consent_succeeds_while_that_stands` and `a_consent_to_forget_counts_only_for_its_own_approval`.
