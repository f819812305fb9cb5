# The order of sending

> **Since then.** Only the urgent lanes still start at the far end. In the others [each node starts elsewhere](link-caps.md), since all of
> them swamped the same receivers.

## The problem

In each hop of a wide layer, a node sends every peer about 200 KB: 20 MB, or 170 ms at 1,000 Mbit/s. The scheduler
gave each link a burst in turn. That is fair, but every message then ends with the last one, and a hop
costs its delay *plus* the whole transfer. The yardstick has 80 hops.

We were looking for cache misses from serving 99 links at once, and saw that sending one message after another would also
save time.

## Options

These are calculated for the standard WAN, where a hop waits 283 ms for the 67th sender.

| Order | A hop | |
| --- | --- | --- |
| A burst each | 453 ms | As it was |
| Whole messages, in no special order | About 370 ms | Not built |
| Nearest peer first | About 396 ms | Not built. The 67th sender decides the pace, and would be served 67th |
| **The nearest quorum first, from its far end** | **283 ms, and 10 for spares** | The peer whose answer takes longest can start first. Peers beyond the quorum are not waited for |

No order is slower than a burst each, since the last message ends at the same time. So it does no harm
when the guess is wrong, as it is when near peers lie and the far ones are needed.

## Measured

`all_to_all prompt n=31 kb=630` sends the same 19 MB a hop. With `skip=10` a round waits for a quorum, whose
farthest sender is 283 ms away. Before is commit 5d802e9, and after is 728f111 or later. The pairs ran alternately on a 32-core VM at a
load average of 45 to 170.

| ms a round | A burst each | Longest needed path first | Delay alone |
| --- | --- | --- | --- |
| `skip=10` | 457, 511 | **310, 362** | 283 |
| `dead=10` | 543, 534 | **419, 413, 421** | 400 |
| `skip=10 loss=5` | 682 | 543 | 283 |
| `dead=10 loss=5` | 738 | 717 | 400 |
| Waiting for all 30 | 581, 641 | 666, 620, 616 | 400 |

At 5% loss the means are mostly the first rounds, before the loss is known. Those are no better, and the first took
2.4 s against 2.2. With 10 dead, later rounds took about 410 ms against 520. Waiting for all gains nothing,
as the farthest are served last. No step of the protocol does that.

Real nodes gain less clearly, because the machine was short of cores (load 180 to 220). These are the seconds after the cut-off of
`lab circuit --layers 8 --scenario wan`, with the transport of 729a5e3 and of 10b62b5 in turn.

| | Before | After |
| --- | --- | --- |
| 13 banks, 8 million | 12.1, 10.7, 12.9 | 14.8, 9.1, 9.3 |
| 22 banks, 10 million | 14.3, 16.5 | 11.8, 18.4 |

## What it took

- **Turns, not priorities.** A fixed order would starve the last peers under a steady load. Each link
  has a round number, which rises when a message ends 128 KiB or more into its turn. The order only breaks ties.
- **Short queues first.** Otherwise a vote would wait 170 ms behind other peers' data.
- **A turn ends its parity block.** Otherwise a message's repair would wait for the link's next turn.
- **Ties go round a circle from the sender.** On a LAN all round trips are equal, and every node would pick the same
  receiver.

## What went wrong

Back-to-back bursts made jitter far worse: 23% resent at 20 ms, against 0.5%. The standard WAN has none,
and no test noticed. [The receiver now puts packets in order](tail-loss.md#longer-blocks-and-the-window-of-128).

## Not measured

The imitated network limits uplinks only. Nodes at like distances now favour the same receivers at the same
moment, which a narrow downlink would feel.

## Peers that have just died

With 33 of 100 banks killed at the cut-off, a wide hop took 0.5 to 0.8 s too long. A dead peer's link stays up for 6 s, and kept its
place. So a third of the hop's 36 MB went to the dead, and the farthest of the living, who were now needed, came last of all. That
explains 0.3 s (calculated). A peer that owes an answer and is silent now goes to the back, and the quorum is counted without it.
