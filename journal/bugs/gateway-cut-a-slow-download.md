# A gateway cut off the end of a slow download

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** Filers with 128 kbit/s never got a night's terms of 1.6 MB through a gateway.

**Cause.** The node dropped a visit's tunnel five seconds after its listener had closed. The gateway still held the answer in its buffers. Its next write failed, and that ended its reading too.

**Fix.** A visit ends only when the other end has closed or is dead, and a failed write ends no reading. The gateway also waits for its client to close, since a byte from that would otherwise draw a reset. Slow readers could then hold every place for visits, so a new visit now pushes out the oldest of the address that has the most.

**Tests.** `a_filer_that_reads_slowly_gets_the_whole_answer_through_a_gateway`, which got 1.2 of 5.1 MB on 0.6.0, and as little until the gateway waited for its client too. Two earlier forms of it held the answer up between the node and the gateway, and passed on 0.6.0, since Linux still hands over what arrived before a reset.
