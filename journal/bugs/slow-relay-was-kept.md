# Two members kept a very slow relay

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** Two banks that only dial out met at a door with `mbit_s = 5`, and stayed there. Their night took 77 s, and 29 s through another door.

**Cause.** A relay was compared with the tunnels that had been backlogged for two seconds. A fast tunnel seldom is, so the relay was mostly compared with itself.

**Fix.** A tunnel that keeps up counts with the highest rate that it has lately delivered. An outage no longer counts as a backlog, which had made `doctor` say that a healthy tunnel carries nothing.

**Tests.** `a_relay_that_is_far_slower_than_a_tunnel_that_keeps_up_is_given_up`.
