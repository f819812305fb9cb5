# A node stayed with a gateway that reached no bank

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** The first gateway's outer port was cut, while its inside port worked. The node had no link after 160 s, and `doctor` blamed the peers.

**Cause.** The node moved on only when a leg could not be opened, which is a local sign.

**Fix.** Dials take the connected gateways in turn, so a link comes up through any that works. `status` has each gateway, and `doctor` names one that is down or brings nothing. It no longer lists every peer when no gateway can be reached.

**Tests.** `a_node_dials_through_its_spare_if_its_first_gateway_reaches_no_member`, which fails on 0.6.0.
