# A clock that was ahead by mistake ended tokens for good

**Found by** a model that read the manual and the journal of 0.6.0.

**How it showed.** It was described as a limit. With two persons, only root could then let anybody approve again.

**Cause.** The node's own clock was enough to write an expiry into the ledger.

**Fix.** That takes a time on which t+1 clocks agree. The node's own clock only suspends the token.

**Tests.** `test_a_clock_that_was_wrong_for_a_while_ends_no_token[40]`, which fails on 0.6.0.
