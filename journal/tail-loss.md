# Tail loss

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

The same window is why heavy reordering hurts: `prompt jitter=20` takes 1.46 s a round. A buffer
that puts packets back in order would help, at the price of another timer. It is not built.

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
