# A follower took its own approval for the terms of a cancelled night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A follower approved the usual groups and went down. The others opened that night with new groups, and cancelled it. The follower then went back on one member's word, and so did the others.
- **Cause.** The node noted groupings by the session's name, when it approved them.
- **Fix.** It notes them by the digest of the terms, and the ledger says on which terms a session that ended had opened.
- **Test.** `a_follower_does_not_take_its_own_approval_for_the_terms_that_a_cancelled_night_had`.
- **Cost.** A new field in the ledger. Each approval hashes its terms once more.
