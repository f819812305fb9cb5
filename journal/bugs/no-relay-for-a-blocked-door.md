# A bank whose door one member could not reach got no relay

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** One member's proxy forbade one door. The two had no link, although both could reach two other doors.

**Cause.** Only a node with neither a door nor a gateway parked at others' doors.

**Fix.** Any node parks there once a member has had neither UDP nor a direct tunnel for ten seconds.

**Tests.** `an_address_that_the_proxy_forbids_with_407_ends_no_other_link_and_is_reached_by_a_relay`, which fails on 0.6.0.

**Cost.** While a member is down, a node with a door holds one idle connection to each other door, as nodes without doors always did.
