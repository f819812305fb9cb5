# After an outage, a night waited for a dead bank for an eighth of the outage's length

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two banks of four were down for 24 minutes. One came back, and the result took 3 minutes more.
- **Cause.** Four waits grow with the time that their step has taken, as a measure of load. That time included the outage.
- **Fix.** They count only the time since a quorum could last be reached again. They also stop growing after ten minutes, for an outage in which the links stay up.
- **Test.** `the_wait_for_a_dead_king_does_not_grow_with_an_outage`.
- **Considered and dropped.** A cap of some tens of seconds would make kings give up on narrow links.
- **Cost.** A step that a short outage interrupts is less patient afterwards, and may lose a slice.
