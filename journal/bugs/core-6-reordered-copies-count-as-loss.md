# A millisecond of reordering counted as heavy loss

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** With 0 to 2 ms of jitter for each packet and no loss, a night of small steps drove every budget to 256 kbit/s. The next night took 71 to 114 s in place of 12.

**Cause.** A small message is a source and two copies. If a copy came first, the source was dropped as a repeat and never counted as arrived. A source that parity had overtaken was also reported lost for a moment, and the later correction was thrown away.

**Fix.** The sequencer remembers the fate of the last 4,096 sources. One that a copy or parity stood in for counts as arrived until it has had the path's disorder to come in. That memory also replaced the special case for repeated copies.

**Test.** `copies_that_overtake_small_messages_are_no_loss` on real sockets, and `jitter_is_not_counted_as_loss_and_hides_none` with seeded times. The tester's two nights now take 3.9 and 12 s, as without jitter.

**Costs and misses.** The lab drew jitter for each burst, which keeps copies in order. It now also has `packet_jitter_ms`.
