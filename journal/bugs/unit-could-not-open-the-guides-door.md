# The guide's door kept the packaged node from starting

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** With `door = "0.0.0.0:443"`, every start exited 1.

**Cause.** The node's unit had no capability.

**Fix.** It has the one for low ports, as the gateway's has.

**Tests.** `test_the_nodes_unit_opens_the_guides_door`, which fails on 0.6.0. It applies the unit's user and capabilities with `setpriv`, and systemd was not run.
