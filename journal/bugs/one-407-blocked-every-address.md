# A proxy's 407 for one forbidden address stopped all dials

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A bank whose proxy answers 407 for the addresses that it forbids lost all its links, and `doctor` blamed the password.

**Cause.** Any 407 stopped all dials for ten seconds, and the forbidden addresses renewed that.

**Fix.** A refusal concerns only its address if that has never been reached and others have. The same credentials are not tried there for 30 s, so other addresses get their turn after a pause. The log now names a refused password.

**Tests.** `an_address_that_the_proxy_forbids_with_407_ends_no_other_link_and_is_reached_by_a_relay`, which fails on 0.6.0, and those of `tunnel/login.rs`.

**Cost.** While some address is refused so, the node runs `proxy_credentials_command` up to every ten seconds.
