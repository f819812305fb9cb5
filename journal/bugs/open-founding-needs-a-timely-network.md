# A network that works against a founding can hold it up

**Still open** for the switch from 0.4.0, whose ledger leaves no key: `no_scheduler_stops_the_log_of_a_founding` is expected to fail. It is fixed for every later change of roster or release.

**Found by** the design itself: see [the founding](../log-founding.md). A model wrote the test.

**How it shows.** The test's scheduler keeps one slot open, and then splits the parties on each slot that will be its anchor. It delays no block by more than five rounds, and nothing is ordered in 120.
Against a log with a coin, the same schedule fails within 17 rounds. It must choose the delay of single blocks. The log's older scheduler, which only tries to hide each leader, did not hold a founding up even when it was told them all.
The founding ends once the schedule does, and never gives two keys.

**Cause.** The founding makes the coin's key, so its own log elects by a public hash. No agreement without randomness ends under every schedule.

**Fixes that were weighed, and not built.**

| Option | Why not |
| --- | --- |
| The old roster's coin | Newcomers have no shares, its log ends with the transfer, and a first founding or an upgrade has none. |
| The rehearsal's coin | Members may hold [different ones](rosters-two-charters.md), and a log whose parties elect differently can split. |
| Each party's own random choice | That is another kind of agreement, whose expected time is exponential in n when t is near n/3. |
| An asynchronous key generation | It would work. It is a second consensus protocol with its own sharing, and too large to build and check as a bug fix. |

**Fix.** [The old ledger takes the key](../coin-in-the-lasting-state.md), so no founding runs while nights wait.

**Tests.** `no_scheduler_of_a_founding_holds_up_the_nights_after_a_change_of_roster` drops every message of a founding after the first. `tests/processes/test_next_coin.py` loses disks and kills nodes around the rehearsal.
The simulator's epochs split the members between two charters, with liars that vouch for junk.

**What is left.** Release 5's ledger hears only whether each member passed its test run, so release 6 cannot have it choose a key. The old coin's shares end with the old epoch. Release 6 must therefore make a key with no log to agree in, and of the options above only the asynchronous key generation does that under every schedule. As that design exists, this is a known issue and no limit.
