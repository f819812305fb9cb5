# The switch from 0.4.0 ends a bank's `--until-agreed`

**Found by** a tester (a model), on real processes.

**How it showed.** The first bank to name new terms was absent from each night after the switch.

**Cause.** 0.4.0 does not record whether an order's terms have had their quorum and been left. The switch assumes so, or that bank could file under terms that it has left.

**Fix.** In part: it no longer assumes so if too few banks have ever replaced an order. For the rest, `upgrade stage` could refuse. That was not built.

**Test.** `an_order_keeps_waiting_if_no_quorum_can_have_left_its_terms`. `an_order_keeps_waiting_although_the_others_have_been_set_twice` is expected to fail.
