# No link came up over a round trip of more than 6 s

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With one of four banks dead and another behind 3.5 s of delay each way, nothing was ordered in 170 s.
- **Cause.** Every handshake was given up after 6 s of silence, or 20 s in all, however often that had happened.
- **Fix.** Every second dial waits twice as long, every fourth four times as long, and so on. A call names its patience, and the other end grants as much as its own dials have reached. Doubling every dial's wait would have kept ever more of them alive for a dead peer.
- **Tests.** `a_link_comes_up_and_carries_messages_over_a_round_trip_of_fourteen_seconds`.
- **Cost.** About a dozen idle dials to a peer that has been dead for a day. While a member is missing, a stranger's half-open call can last longer, within the same caps.
