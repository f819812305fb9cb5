# An extension was lost at a change of banks

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** All banks extended a night that waited for the next roster. It opened with its first cut-off, and a bank was shut out.

**Cause.** Its order chose the kept nights again, which gave it another proposal, and votes to extend name the proposal.

**Fix.** Each node saves the extensions of the nights that have crossed, and votes for the same time once its order has approved new terms. A newcomer does so too, for a quorum's extension. It needs a quorum of nodes with this fix.

**Test.** `test_an_extension_stays_with_a_night_that_chooses_its_kept_nights_again`.
