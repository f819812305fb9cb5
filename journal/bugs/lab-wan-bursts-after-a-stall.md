# The lab's WAN turned a stall into a burst

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A lab node that was stopped for 40% of the time, behind a card of four times its rate, had its budget fall to between 3 and 17 of 100 Mbit/s.

**Cause.** The imitated delay is held in the sender, which sent all that was overdue at once. Reading showed a second mistake. After a stall, the imitated downlink took the packets of every socket but the first as arriving together.

**Fix.** Overdue packets leave at twice the imitated rate, and at most 12 ms of it at once. At the rate itself, a process that runs for half of the time would never catch up. The downlink takes each packet at its own time of arrival. That node then kept 99 Mbit/s.

To delay packets at the receiver would be exact. But each packet would have to carry its delay, and every receiver would need the imitation.

**Tests.** `a_stall_makes_no_burst_and_no_lasting_delay` and `what_arrived_during_a_stall_meets_the_downlink_as_it_arrived`.

**Cost.** None to the product. A stopped lab node's packets in flight still come late, by under 0.5 s.
