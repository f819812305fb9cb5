# An outdated node kept an expired night's shares

**Found by** a model acting as a tester, on real processes. Three banks switched releases and erased the night at its expiry. The fourth still had its shares.

**Cause.** Only the ledger's word erased a night, and an outdated node's ledger is closed.

**Fix.** Such a node erases each night by its own clock. If its ledger never heard of the expiry, the term counts from when the node turned outdated. It already counts among the t, so a wrong clock loses no night. A node that merely has no quorum goes on waiting for the ledger, as wrong clocks in turn must not add up.

**Test.** `test_it_erases_a_kept_night_at_its_expiry_and_no_other`.

**Cost.** None. Like a node that is down, it hears of an early `forget` only when it follows.
