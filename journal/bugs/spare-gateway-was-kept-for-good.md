# Restarting gateways that have spares stopped the consortium

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** Four banks each restarted their first gateway for a second. All six links went, and none came back. `doctor` said that the gateways were well.

**Cause.** The node used one gateway at a time. It moved to the spare at the first refused connection, and never back. The gateway that the card names then had no leg, and dropped every call.

**Fix.** The node [uses all its gateways at once](../gateways-at-once.md).

**Tests.** `links_return_after_each_first_gateway_has_been_restarted_beside_its_spare`, which fails on 0.6.0.

**Cost.** A spare now has as many connections from the node as the first gateway.
