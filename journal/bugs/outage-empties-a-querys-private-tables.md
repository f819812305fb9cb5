# After a long outage, a query was certified with no private row for any bank

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The network was down for 630 s over a timed query's cut-off. The query was then certified at once, with every bank counted and every private table empty.
- **Cause.** The ten minutes after which a member stops waiting for a night ran through the outage, and also ended its wait for pads.
- **Fix.** No timer ends the wait for a quorum's pads. A query's timers begin again after each outage. The 10 s for the remaining pads are also given to a member without a link, as links return one by one.
- **Tests.** `an_outage_over_a_querys_cutoff_costs_no_bank_its_private_rows`.
- **Cost.** With a member down, a query that has private outputs takes 10 s longer.
