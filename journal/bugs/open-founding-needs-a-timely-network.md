# A network that works against a founding can hold it up

**Still open.** The README lists it, and `no_scheduler_stops_the_log_of_a_founding` is expected to fail.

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

**Built, and never run.** Commit 3e913965 has the old ledger take the first whole rehearsed charter, so that no founding follows the switch. It is in the history but not in the tree. A second model read its design. It compiles, but no test has run, and its golden files are not recorded.
