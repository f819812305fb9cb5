# Tail loss

> **Since then.** Parity beneath QUIC holds. It now covers frames, into which [long packets](long-packets.md) are cut, and acknowledgements
> wait 250 ms.

## The problem

With a third of the parties dead, a round needs a message from every live one. A 600 KB message is
420 packets, so at 1% loss nearly every message loses some, and among thousands of messages some
lose the resend too. Plain QUIC streams took 2.6 s for a round whose floor is about 0.59 s (400 ms of
delay and 22 MB at 1,000 Mbit/s).

All figures are from `cargo run --release -p tidewater-net --example all_to_all -- ...`: one-way
delays of 50 to 400 ms, 1% loss, 1,500-byte packets, one process on a 32-core VM. Other jobs kept the
load average between 5 and 190. Each figure is one run, and CPU figures move by a third between runs.

## Plain streams against parity

Commit 6d38b39 has the rivals, chosen with `TIDEWATER_NET_RIVAL=plain|twice|bbr`.

| Seconds a round | `prompt n=16` | `n=16 dead=5` | `n=100 dead=33` | Bytes sent a byte |
| --- | --- | --- | --- | --- |
| Plain streams, BBR | 2.78 | 2.59 | not run | 1.04 |
| Plain streams, our controller | 2.20 | 1.82 | 2.59 | 1.04 |
| **Parity** | **0.48** | **0.45** | **0.63** | 1.11 |

| `log n=32 seconds=25` | Over 100 ms late, of 82,336 | Latest | Bytes sent a byte |
| --- | --- | --- | --- |
| Once | 2,454 | 2,487 ms | 1.14 |
| Twice | 22 | 1,037 ms | 2.24 |
| **Three times** | **0** | 26 ms | 3.34 |

Twice looks enough, but a round at n = 100 has 9,900 messages, so at that rate most rounds would
stall somebody. The copies leave in one system call, and CPU was the same within noise (0.57, 0.59
and 0.62 cores).

At 5% loss the first three rounds took 2.3, 1.0 and 0.7 s while the receivers measured the loss, and
the rest about 0.48 s, at 1.19 bytes a byte.

Bulk had no parity at first. `bulk n=16` finished in 2.4 to 3.7 s without it and 1.9 s with it (`urgent=1`),
for 6% more bytes. That pays only when someone waits for the transfer, which the caller knows.

## Where the parity goes

The first plan was shards in QUIC datagrams. That needs message numbers, receipts, a fallback and
protection against double delivery, all of which QUIC's streams already have. So the parity went
beneath QUIC, over its encrypted packets: a rebuilt packet looks like a late one, and a failed block
like ordinary loss. The datagram design was not built.

The first blocks had 512 packets, for about 4% parity. A test then showed a message taking 1.5 s on a
400 ms path. quinn remembers only the last 128 packet numbers and drops anything older as a
duplicate, so the rebuilt packets were thrown away. Blocks now have 120 packets and 6.7% parity.

The same window is why heavy reordering hurt: `prompt jitter=20` took 1.46 s a round. Both limits
were [lifted later](#longer-blocks-and-the-window-of-128).

## Which code

| `prompt n=16`, run alternately | CPU s/GB | Share of the profile |
| --- | --- | --- |
| `reed-solomon-simd` (commit bc3840f) | 9.2, 10.0 | 20%, and the copies |
| **Running Cauchy sums in GF(256)** | 6.7, 7.1 | 12% |

The library is made for thousands of shards. Its decoder has a fixed set-up that alone took 12% of
the process, and 70% of full blocks need decoding. It also needs every packet kept, at both ends. With
only 8 parity rows it is cheaper to add each packet into them while it is in the cache. That is our
own code, with one AVX2 kernel. Other processors get a table loop, whose speed was not measured.

## What was left of the tail

At n = 100 most rounds took 0.58 s, but a few took 1.8 to 3.7 s. A stalled thread overflowed its
8 MB socket buffer, which is a burst that no parity covers, and the resends then had no parity
either. Now up to 12 sockets share the port, and a link's last resends are protected. On a loaded
machine resends fell from 0.57% to about 0.1% of packets, and the worst round from 3.9 s to 1.7 and
2.4 s. The two changes were not measured apart.

## Small messages

`log n=100` first took 5.8 to 6.0 cores, about 200 µs a message. The guess was encryption or the
copies. It was waking threads, and scanning 99 cold links on each wake-up. A nap of up to 3 ms when
busy (with mimalloc, added at the same time) gave 2.5 to 3.2 cores, and a list of busy links 2.0 to
2.6. The median message is 4 ms later for it. Idle links take 0.9 cores for 100 nodes.

## Bulk got parity after all

Leaving it off assumed that nobody waits for bulk data. A lot waits for it three times in a row: for Δ,
for the members' answers and for the kings' products, and each time for the last of many senders. In
`lab circuit --banks 13 --multiplications 3000000 --layers 3 --scenario wan`, run alternately on a busy
machine, the stock was full after 17.2 and 16.9 s without parity (commit 743c7c8) and after 14.8 and
13.5 s with it. The nodes sent 2 to 4% more.

## Longer blocks, and the window of 128

From here on, "before" is commit 4f8291b, and the load average was 45 to 400. Bytes and packets repeat
to about 0.5%. CPU and times do not, so every run is given.

We counted what a node sends in `lab circuit --banks 100 --multiplications 5000000 --layers 4
--scenario wan`, whose layers are as wide as the yardstick's.

| Kind | Packets | MB |
| --- | --- | --- |
| Data, full | 289,000 | 425 |
| Parity, full | 27,500 | 40 |
| Short data, mostly the ends of bursts | 8,900 | 9.4 |
| Small messages and their two copies | 41,000 | 10.5 |
| Acknowledgements on their own | 12,000 | 0.4 |

The guess was that small messages and acknowledgements were the waste. They come with time, not with
volume, and the yardstick moves nine times the bytes in little more time. The waste was parity: a
message of a layer is 138 packets, which made blocks of 120 and 18, with 8 + 4 parity packets.

Blocks now have up to 214 packets, so that message gets 8. quinn would drop a packet rebuilt so late, so the receiver
holds back whatever is more than 120 past a missing one.

| `prompt n=100 kb=196 large=99 dead=33` | Bytes a byte | Packets a MB | CPU s/GB |
| --- | --- | --- | --- |
| Before | 1.143, 1.139 | 795, 791 | 6.2, 5.4 |
| After, with all the changes below | 1.098, 1.096 | 760, 756 | 5.2, 4.0 |

The first version held packets within one block only, which needs no timer (commit 5d802e9). Then
the [new sending order](sending-order.md) put a link's bursts back to back, and jitter got worse. It also turned
out that 1 ms of jitter had been tripling a round all along. So now every packet carries its place,
acknowledgements too, and a missing one is given up 30 ms after a later block appears.

| `prompt`: ms a round, share resent | `jitter=1` | `jitter=5` | `jitter=20` |
| --- | --- | --- | --- |
| Before | 1,498, 0.1% | 1,419, 0.1% | 1,655, 0.5% |
| Held within a block (10b62b5) | 1,478, 0.2% | 1,575, 10% | 2,659, 23% |
| **Held across blocks** | **519, 0.1%** | **556, 0.4%** | **1,057, 761 and 552; up to 1%** |

Without jitter it takes 495 ms. The slower runs at 20 ms had the higher load: a thread that stalls for 30 ms
may give up packets that are already in its socket.

## Where the CPU goes

The parity kernel was the largest function of our own: 9.9% of the network thread in `prompt n=31 kb=630`.
With GFNI and AVX-512 it is 3.9%, although it now computes 10 rows, not 8. The field changed to the one that GFNI has.

That gained nothing at first (4.94 against 4.97 s/GB), as `memmove` rose from 8.5 to 14%. Its largest caller was
the copy of a shard into the sums, which is in the cache and should be the cheapest. The suspect is the
copy of an empty head, a masked load from a dangling pointer. With that skipped and all else done, the workload
took 3.9 and 4.1 s/GB, against 5.4 and 4.5 before. The copy was not timed alone.

Where the kernel does not join packets (we turned `UDP_GRO` off), each one was a burst of its own, with its own
slab and its own visit to the streams. Now a sender's run is one burst: 7.5 and 9.4 s/GB fell to 6.2 and 5.7.
In `lab circuit --banks 13 --multiplications 8000000 --layers 8 --scenario wan`, the network thread went from 1.94,
1.83 and 2.00 s to 1.76, 1.68 and 1.79 s, and the bytes from 416 to 408 MB.

What remains is flat: a quarter is the kernel, a tenth AES-GCM, a tenth copies to and from cold memory, and
most of the rest is quinn's work for each packet.

| Not adopted | Gain | Why not |
| --- | --- | --- |
| Acknowledge after 350 ms, not 100 | `log n=100`: 2.0 and 2.2 cores against 2.8 and 2.7, and 17% fewer packets | That is 0.6 s of a yardstick node's 90. Every resend would wait longer, and so would the memory of what was sent |
| Accept 1 failed block in 1,000 while no peer is down | About 1.2% of bytes, calculated | A liar's link is up. With 33 of them every round needs all the others, and would meet a failure |
| Shorter connection ids and frame headers | 0.4% of bytes, calculated | Too little |

## A stopped node

`pause n=100 kb=500` stops one node's network thread for 2 s, while each peer sends it `mb`. These are the ms from its return until
it has half the messages, and all.

| | `mb=1` | `mb=2` | `mb=4` |
| --- | --- | --- | --- |
| Before: 12 sockets | 79, 3,961 | 1,528, 4,914 | not run |
| 48 sockets | 133, 233 | 252, 4,199 | not run |
| And probes every 250 ms | 202, 412 | 180, 2,089 | 511, 2,637 |
| **And parity for every resend** | **71, 120** | **216, 1,125** | **220, 1,069** |

The suspect was the congestion controller, but it cut no link in any run. There were three other causes.

1. The kernel spreads peers over the sockets by a hash, so some of 12 buffers of 8 MB overflowed.
2. QUIC notices a lost tail only when a later packet is acknowledged. The first acknowledgement
   after the pause shows a round trip of 2 s, which puts its next probe about 3 s away.
3. Only the first block of resends had parity, so a long resend lost packets again.

With `UDP_GRO` off a packet takes more of the buffer, and `mb=1` gave 135 and 1,018 ms. A socket for each peer
would mostly cure that. We kept 48, since a node needs only a quorum to go on, and a flood could fill all the buffers.

## Two tests that failed now and then

Both failed in one run of the whole suite, and both had a cause in the transport.

- **A link's first message.** `reordering_costs_no_round_trip` failed 32 of 120 runs. We blamed stalled threads, and one batch seemed to confirm
  that a longer wait helped (1 failure in 40 against 12); the next batch did not. Every failure was in the first transfer. The receiver took
  the first frame that it saw for the start of the numbering, so a first block that was overtaken came too late for QUIC. Numberings now start at
  a multiple of 2,048, and the receiver awaits everything from there: no failure in 120 runs, and 6 in 100 when 300 copies start at once.
  A second sequencer, for the frames of the connection that loses the dialling race, gained nothing.
- **Parity for every resend** tripled each resend on a path that was already full. On an overloaded machine a narrow link's overhead passed 15% in 7 of 25
  runs. With parity only for resends that have no new data behind them, it did in none.
