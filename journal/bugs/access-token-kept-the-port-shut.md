# One token's connections kept the port shut

**Found by** a model acting as a tester, on real processes.

**How it showed.** A token with no rights opened 192 connections, and kept them after its revocation. No other token could connect.

**Cause.** A connection that had shown a token was trusted for good, and a full port accepted nobody.

**Fix.** On a full port, the token with the most connections loses its oldest.

**Tests.** `test_one_tokens_connections_keep_no_other_from_the_port`.
