# One lost probe could make a whole urgent message be sent again

- **Found by** the test `loss_costs_an_urgent_message_no_round_trip`, which failed in 1 run of 200 to 400, also in 0.2.0.
- **How it showed.** The first megabyte took 1.42 s in place of 0.45 s. The sender's count showed 578 packets lost, where the network had dropped 14.
- **Cause.** A probe has no parity. When one was lost, the receiver held the transfer behind it for 100 ms. An acknowledgement that came meanwhile went straight to QUIC, which then dropped every packet more than 128 before it as a duplicate. We had blamed the machine's load.
- **Fix.** A loose frame waits its turn while over 16 sources are held.
- **Tests.** `a_loose_packet_does_not_overtake_a_transfer_that_waits_for_a_lost_probe`.
- **Cost.** Such an acknowledgement is up to 100 ms late.
