# Congestion control

> **Since then.** This controller is gone, but for its pacing of the whole node. [Learning the uplink](uplink.md) and
> [the links' caps](link-caps.md) replaced its signals, and delay can now lower a rate.

## The problem

Paths have round trips of up to 800 ms and 1% random loss. Traffic comes in bursts that someone is
waiting for, to 3 peers or to 99. A controller that reads every loss as congestion crawls, one that
probes wastes the first seconds, and one that never yields wrecks a narrow link.

Figures are from the `all_to_all` example, one run each, on a busy 32-core VM. Commit 6d38b39 has the
rivals, chosen with `TIDEWATER_NET_RIVAL=plain|bbr|cubic|fixed`.

## The design

A window for each link would have to know how many other links are active. Instead we drive
`quinn-proto` ourselves and pace the whole node: links take turns at its budget, so sharing needs no
estimate. Each link has only a cap on its rate, which starts high and falls on heavy loss.

## On the standard network

No parity in any row, so that only the controllers differ.

| n = 16 | `bulk`, 8 MB to each peer | `prompt`, first round | `prompt`, mean | Mean with 5 dead |
| --- | --- | --- | --- | --- |
| Cubic | 164 s | not run | not run | not run |
| BBR | 9.1 s | 4.6 s | 2.8 s | 2.6 s |
| **Ours** | **3.7 s** | **2.5 s** | **2.2 s** | **1.8 s** |

At 5% loss ours finished `bulk` in 3.1 s and cut no link's rate; a second run, on a busier
machine, took 6.5 s and halved some. A lone 8 MB transfer at n = 100 with
an 800 ms round trip took 2.1 s, of which 1.1 s is the wait for resends.

## On a narrow shared link

`share seconds=30`: one node keeps all its links busy through one narrow uplink, while believing that
it has 1,000 Mbit/s. Each cell is Mbit/s delivered / Mbit/s offered / Jain's index over the last 20 s,
and then the link breaks seen in the whole run. Delivery can exceed the uplink a little, since data
that waited behind an early loss is counted when released.

| Uplink, peers | Ours | BBR | Fixed rate |
| --- | --- | --- | --- |
| 24, 1 | 22.5 / 23.5 | 16.0 / 54 | 4.9 / 957 |
| 24, 7 | 26.7 / 25.1 / 0.95 | 20.6 / 52 / 0.79 | 1.8 / 967 / 0.58 |
| 200, 7 | 189 / 199 / 0.86 | 163 / 396 / 0.59, 6 | 189 / 968 / 1.00 |
| 50, 30 | 49.5 / 54 / 0.85 | 43 / 104 / 0.17, 26 | 8.8 / 966 / 0.49, 18 |
| 50, 20 and 10 dead | 51.9 / 53 / 0.90 | 44 / 101 / 0.15, 23 | 8.4 / 967 / 0.67, 1 |

The first row adds `n=4 dead=2 near=25 far=25 loss=0`, and the next two `near=10 far=200`. A second
run of ours gave indices of 0.95, 0.71, 0.91 and 0.76, so the shares are rough and vary. With the true
budget (`budget=50`, 30 peers) all three delivered 47 Mbit/s with an index of 1.00: then the scheduler
does the work.

The price of starting fast is the first seconds. With a budget 20 to 40 times too high, a quarter to
a half of all packets in those 30 s were resends, nearly all from the opening burst. Fairness towards
TCP was not measured. We tolerate loss that TCP does not, so expect it to lose.

## What went wrong on the way

1. **Rising by a share of the rate** (4% after a cut, then doubling; not committed) never evens
   out. Seven links ended between 0.2 and 9.1 Mbit/s, an index of 0.47. The rise is now proportional
   to the square root of the rate.
2. **Delayed acknowledgements looked like a queue** on slow links, which froze the slowest ones. A
   queue now counts only on a link that its cap holds back, with allowance for its packet spacing.
3. **One loss report caused two cuts.** quinn dates a batch of losses by its newest packet, so old
   losses were charged to the new rate. A lone link used 16 of 24 Mbit/s; with that report skipped, 21.
4. **Cutting straight to the delivered rate** (commit 0737f83) suits a narrow link. But at n = 100 the
   usual loss is a receiver that stalls for a moment. Links fell to 1.4 Mbit/s, and rounds took 3.6 s.
   Now the first cut is at most a half, and only a repeated one goes all the way. In later runs the
   slowest link kept 25 to 100 Mbit/s.
5. **Slow links never recovered** (index 0.08 with 30 peers, commit ce5b7b5). It looked like lock-out
   at the queue. In fact their resends left with the acknowledgements, which were not counted as
   data, so they seemed idle and earned no rise.
6. **Longer bursts to make up for late wake-ups** (20 ms of credit and 2 MB a run, against 8 ms and
   512 KB) made `bulk n=100 dead=33` worse: 20 and 27 s with 8 to 9% resent, against 7.6 and 16 s with
   1%, run alternately. More packets overflowed the receivers' sockets.
7. **The fix for 3 hid whole epochs.** On a 50 ms path an epoch was shorter than the stretch whose
   first report is skipped, so heavy loss could go uncounted for good. The narrow-link test failed
   once, and then in 27 of 60 parallel runs, with up to 15 bytes sent a byte. With epochs longer by
   that stretch, all 60 were below 1.09. The table above predates this; afterwards its rows gave
   22.5, 26.5, 184, 50.9 and 49.5 Mbit/s, with indices of 0.87, 0.75, 0.77 and 0.82.

Delay never lowers the rate. On an overloaded host, or after a change of route, it would throttle
links whose paths are empty.

## After the change of sending order

Links now take [longer turns](sending-order.md), so we ran `share seconds=30` again, before (commit 4f8291b) and
after (18e8e9d), side by side at a load average of about 150.

| | Mbit/s delivered | Jain's index | Link breaks |
| --- | --- | --- | --- |
| `n=8 near=10 far=200 mbit=200`, before | 178 | 0.66 | 0 |
| The same, after | 177 | 0.91 | 0 |
| `n=31 mbit=50`, six runs before | 46 to 54 | 0.46 to 0.70 | 20 to 58 |
| The same, after | 43 to 50 | 0.37 to 0.69 | 10 to 44 |

The two are alike, but with 30 peers both are much worse than the table above. Runs with fewer beside them had 0 to 10
breaks. We did not find the cause. With the true budget (`budget=50`) the index is still 1.00.

A link that sends a whole message at its cap counts as held back, so caps now rise to the full budget
in a few rounds. Under even sharing they stayed at their start.
