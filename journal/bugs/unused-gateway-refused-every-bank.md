# A gateway that was not in use refused every bank

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A card's name led to a gateway and its spare. After a restart of the first, a member that only dials out got no link to that bank.

**Cause.** Only the gateway in use was told whom to admit. A caller always took the name's first address that accepted TCP.

**Fix.** Every leg to every gateway tells it the guests. After a failure, a caller begins with the name's next address.

**Tests.** `a_gateway_that_is_listed_second_admits_members_and_answers_their_calls`, which fails on 0.6.0. The turns among a name's addresses have no test of their own.
