# Two rosters served after an upgrade

**Found by** the developers by reading, and shown by a model acting as a tester of 0.2.0.

**How it showed.** One bank had a certified handover, and went on with three newcomers. The other three upgraded the old roster. Each side then certified its own result of one name.

**Cause.** The upgrade dropped a vote for a roster unless the node had the whole succession, so those members signed a second transfer.

**Fix.** A node whose approval has become a vote, or that is withdrawing one, refuses to upgrade until the change has ended.

**Test.** `a_bank_that_has_voted_for_a_roster_does_not_upgrade_past_that_vote_unless_told`.

**Costs and misses.** A voter that was down while the others finished and upgraded needs `may_interrupt`. Under the first release every approval was a vote, so a lone one needs it too, and the tests of those recorded folders now set it.
