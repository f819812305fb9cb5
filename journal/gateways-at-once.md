# A node uses all its gateways at once

**The problem.** A node used one gateway, and moved to the next when a leg could not be opened. A tester showed three faults of that. A restart of each bank's first gateway left none of six links, for good. A gateway that was not in use admitted nobody. A gateway that had lost its way out was kept, since its inside port worked.

| Option | Verdict |
| --- | --- |
| Return to the first gateway once it answers | It mends the first fault only, and breaks every link twice for each restart. Not built |
| Move on when no link has been up for some seconds | A node cannot tell that from its peers being down, and a caller at the unused gateway still gets no answer. Not built |
| Remember one gateway for each peer's address | Both ends dial, so a peer can call through one gateway while the node dials it through another. The answers would leave by the wrong one. Not built |
| **Give each gateway a made-up local address** | Chosen. QUIC already answers from the local address that was called, as on a host with several. The notion of a gateway in use is gone |

**Which gateway a dial takes.** The first draft drew one by chance after the first dial. With one dead gateway of two, one test in about a hundred would have had no link in 30 s. Dials now go through every pair of address and gateway in turn, and patience is counted for each pair. Taking the two in step would never try some pairs.

**Legs.** A peer keeps its leg, and borrows the next open one while that is down. Moving it for good would put every peer on the first leg that returns after a restart.

**What it costs.** A spare has as many connections as the first gateway. Nothing on the wire has changed, so gateways of 0.6.0 work as they are.
