# A change of roster under constant restarts takes ten times as long as it did

**Still open, as a cost of [the wait at every start](../../docs/log.md#the-wait-at-every-start).** `a_consortium_is_founded_and_changed_with_members_away_and_under_kills` runs the case, and passes unless the machine is overloaded.

- **Found by** the full checks, under a load of about 180 on 32 cores. That test ran into its limit of 300 s, after about 790 kills. It did so again under a load of 130, and once on two cores of that busy machine. With priority over the load it passed three times, in 39 to 69 s.
- **How it showed.** Two of eight members are away, so the other six are all needed. One of those is killed about twice a second until the roster has changed.
- **Measured.** Three runs of its script with each build, side by side under a load of about 100. With 0.2.0 the two changes took 8 to 21 kills together, and the script 14 to 18 s. With this release they took 116 to 278 kills, and 59 to 98 s.
- **Cause, by reading.** After each start a node casts no vote for about 20 rounds, and rounds need all six. So the change moves only in a gap between kills that is long enough, and a slower machine has fewer of those.
- **Why it stays.** A node cannot tell a restart from a restore, so it cannot skip the wait. We did not try to shorten it, and left the test as it is.
