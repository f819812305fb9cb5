# Putting a slow clock right revoked valid tokens

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A node's clock was 40 days slow, and was then put right. Tokens with 30 days left were revoked for good.

**Cause.** The node added its peers' cached skews to its own clock. For a quarter of a second after a jump, the correction counted twice.

**Fix.** A link keeps the peer's time against the monotonic clock, and every reader works from that. A token's term now also starts at the agreed time, since one that was made under a slow clock had expired already.

**Tests.** `test_a_clock_that_was_wrong_for_a_while_ends_no_token[-40]`, which fails on 0.6.0.
