# Learning the uplink

> **Since then.** Links [tell a stall from a narrow path](stalls.md), and urgent data counts for every trial.

## The problem

Only single links slowed down, never the node. Behind 10 Mbit/s with the default `mbit_s`, the caps summed to nine
times the uplink, and half of all packets were lost for good. Banks at 20 Mbit/s had no receipt after ten minutes.
A prototype that started low and pooled all links' loss cost a healthy night 2.7 s, and liars could hold it down.

Figures are from the `all_to_all` example, one run each, on a 32-core VM at a load average of 25 to 130. "Before" is
the transport of 2098ecb with a lane added. Losses include the 1% that the standard WAN always has, and are counted over the last 20 of 30 s.

## Result

| | Mbit/s delivered | Packets lost | A log message is late by (median) |
| --- | --- | --- | --- |
| `share n=10 mbit=10` | 4.1 → 8.9 | 19% → 1.3% | 3,727 → 13 ms |
| `share n=100 mbit=20` | 1.2 → 15.4 | 75% → 1.0% | 19,048 → 31 ms |
| `share n=31 mbit=100` | 101.5 → 89.5 | 9.2% → 1.1% | 288 → 7 ms |
| `share n=10 mbit=20 queue=2000` | 4.3 → 17.0 | 24% → 1.0% | 5,147 → 11 ms |
| `gather n=31 down=20` | 13.9 → 17.5 | 29% → 2.6% | 16,417 → 20 ms |
| One link, 24 Mbit/s | 21.8 → 21.1 | 3.6% → 1.8% | 13 → 9 ms |

The ceiling is 92% of the line (calculated: headers, parity and the 1%). At n = 100 the log's own messages take 2.6 of
the 20 Mbit/s. The 101.5 is data that had waited behind early losses. Before, three of these runs broke links, 902 times at n = 100.

Behind the kernel's own `tbf` at 30 Mbit/s, with 20 or 500 ms of queue, the budget settled at 29.5 and 27 Mbit/s arrived.

| Real nodes | In all | After the cut-off | Slowest receipt | Sent | Lost after 20 s |
| --- | --- | --- | --- | --- | --- |
| 10 banks × 20,000 cells, 10 Mbit/s, learnt | 87 s | 8.8 s | 8.6 s | 100 MB | 1.2% |
| 16 × 50,000, 100 Mbit/s, learnt | 31.3 s | 4.6 s | 7.6 s | 215 MB | 1.1% |
| The same, configured | 29.6 s | 4.5 s | 4.2 s | 188 MB | 1.0% |

So learning costs about 2 s and 27 MB, once for each start of a node.

## Options

| Option | Verdict |
| --- | --- |
| Start low and double | The prototype. It costs every healthy night its warm-up. |
| Time a train of packets when links come up | Not built. Sending 99 markers takes as long as a train does at 500 Mbit/s, token buckets pass a train unspread, and a link can narrow later. |
| Use QUIC's acknowledgements | Parity hides a little loss from them, and long packets magnify more. Neither gives the delivered rate. |
| Let the receiver share out its downlink | Not built. It cannot tell its own downlink from all its senders' uplinks being full. |
| **Start high, with reports of frames and arrival times** | Kept. |

One sample gives the uplink: the node's pace, times the share of that link's frames that arrived. A link knows nothing
of the others, so each is an independent witness, and t+1 of them include an honest one. `rate/tests.rs` runs the rule
against 33 liars of three kinds.

## What went wrong on the way

1. **The log was still 22 s late.** With `send_fairness(false)`, quinn finishes one stream's resends before it looks at
   a more urgent stream. That had been so all along. With fairness on it was 0.1 s.
2. **Waiting for most links to be congested** never ended under bursty rounds, since the first half of each burst fits
   the queue. The rule is now t+1, and links that only see a queue can take the budget down in small steps.
3. **Averaging a link's clean samples into its estimate** left the budget 3 to 50% too high. Only congested ones count.
4. **A queue that never drains hides itself.** The least delay drifted up to it, its loss was then learnt as noise, and
   rises passed. Each cut now pauses until the queue is empty, and a delay that comes with loss is never taken for a new route.
5. **A downlink's queue was never seen**, because the first reading was already taken in it. Links now read their delay when
   they come up, and every 30 s. That took `gather` from 40% lost to 3.6%.
6. **Resends rode with every log message.** quinn fills each packet, and small messages are sent three times. After a
   first blast of 70 MB that took 12 of 20 Mbit/s at n = 100 (calculated). Untried links now hold back bulk, and thin links cut a packet
   in four with three of parity. With the changes for 2 to 4, that row went from 4.8 to 14.6 Mbit/s.
7. **A two-second queue looked like an outage**, and its losses were excused. A probe is now timed like any frame.
8. **Jitter of 30 ms looked like a queue**, and walked the budget down to half. Deducting the jitter then hid a downlink's restless
   queue, and up to 16% were lost there. Readings are now averaged in threes, and chance loss is learnt only well below the threshold.
9. **Stalled receivers on an overloaded host** made t+1 witnesses. One run of 10 Gbit/s on loopback fell to 57 MB/s. The
   kernel's timestamps tell a receiver that it lagged, and it then abstains.
10. **Small cuts silenced a large one.** Behind a two-second queue, small messages reported it first. Each step of 10% then voided the
   reports of heavy loss that were still under way, for 25 s. Those now outlive a small cut. The first version let the
   first blast's losses count again too, which took 10 Mbit/s down to 0.4 in a few runs of a hundred.
11. **The first reading met our own probe** of 16 KiB, and was 20 to 30 ms too high on a thin link. One run in five of the downlink's test
   then lost 8 to 25%. The reading now comes first, and counts for the least even if our thread was late. Loss that was learnt as chance
   is forgotten when the least turns out lower, and half a standing queue is enough to stop a rise.
12. **A reading that was too low** showed a queue that never drained, and cut a cap to almost nothing. A longer route would do the same.
   A queue alone now costs a link four cuts of 5% at most.

The [earlier controller](congestion-control.md) never let delay lower a rate, for fear of such hosts. It may now, because
arrival times come from the kernel, and readings are dropped when our own thread was late.

## Still weak

- With only urgent rounds to learn from (`prompt n=16 kb=200 mbit=100`), the first eight take up to 2.4 s. Then they take 0.66 s,
  against 2.2 s or more before. A night has bulk first.
- Behind a queue of 64 KB at 100 Mbit/s, our own bursts overflow it: 49 Mbit/s arrived, with 18% lost.
- Thirty senders share a downlink unevenly: Jain's index is 0.5.
- Fairness towards TCP is still not measured.

## Known issue 9

t liars and one narrow peer are t+1 links, so they lower the minimum. We looked for a rule against that, and built none.

| Option | Verdict |
| --- | --- |
| Demand t+2 links | Two narrow peers do the same |
| Let t+1 clear links forbid a cut | t liars and one link whose frames happen to fit the queue could then keep a full uplink full, which is worse |
| Demand more troubled links than clear ones | It is close to waiting for most links, which never ended under bursty rounds. It would need runs on real narrow uplinks |
