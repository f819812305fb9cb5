# What a running log costs

## The problem

In a night of 300 s among 100 banks, the mean node's log used 25 s of CPU and its network thread 29. Any vote keeps the log running, and each round is a block from and to everyone.
That is 330 messages a second each way, so each cost about 250 µs in the log and 200 µs in the transport.

## Where it goes

Profiles of real machines in a healthy night, as shares of the whole node:

| | Share | Of which |
|---|---|---|
| The log | 5% | A third is the check of each block's signature. Waking is an eighth |
| The network thread | 21% | Over half is the kernel: checksums and copies for each packet, fresh pages, and waking. No function of ours is above 1% of the node |

So there was nothing large to remove. Being woken is the one cost that does not shrink with the traffic.

| Change | Gain by itself |
|---|---|
| The commit rule counts only the slots that the order waits for | It was a sixteenth of the log's thread. Not timed apart |
| The log's inputs gather for up to 20 ms while the round lacks 20 blocks or more | About a third as many turns among 100 (calculated). Not timed apart |
| The network thread naps for 7 ms, not 3, while only the log runs | `log n=100`, three pairs side by side: 3.22 → 2.79, 2.61 → 2.39 and 2.53 → 2.20 cores. Messages were no later |

With the first two, a crisis night of about 170 s on 100 machines cost the log 10 s, or about 60 ms a second where it was 83. The network thread took 21 s, for a third more bytes.
**Waiting is cheaper, and not free.**

My first version of the gathering napped whatever the number of missing blocks. Among 22 banks a block comes every 14 ms, so most naps gathered nothing and cost a second waking.

## Not done

| Option | Why not |
|---|---|
| Slower rounds while few votes come | The votes that a night waits for also come one by one. |
| Trust a block that comes on its author's own link | A block with a bad signature could not be passed on, so whoever built on it would be stuck. |
| Check signatures in batches | It would save a sixth of the log's thread, or under 1% of a node (calculated), and needs every party to use another rule for what is valid. |
| Compute only the parity rows that a loss needs | About 0.3% of a node (calculated). |
| Acknowledge after 450 ms, so that it always rides with a block | A tenth fewer packets while waiting (calculated), but a dead peer is noticed later. |
