# The rush at scale

> **Since then.** [The final figures](final-figures.md) repeat most of these runs, and [encrypted books](encrypted-books.md#the-rushes-on-100-machines) have replaced the rungs.

Written by a model. Figures are for 100 members on 100 four-core machines, the standard WAN and 200,000 cells. Each is one run. [Performance](../docs/reference/performance.md) has the current ones.

## What one machine could not answer

On 32 cores, a default night of 100 banks is mostly a queue for the cores, and 100 members that take 60 books a second would need about 100. So these need a machine for each member:

1. How long is it from a cut-off to the result, timed and manual, healthy and with 33 faults?
2. How many receipts a second do 100 members give, and what limits that?
3. Where does a filer's wait go at 18 books a second, and with 33 members absent or dying at the peak?

Four machines first showed that the lab and its profiles work there.

The first visit left three more: whether one night takes 10,000 books, what the fewer hops gain, and what a filer waits when 33 members fail at the peak.
The last visit asked the first question again of the new gates, and whether a shorter wait for a stalled fold brings lying members under 180 s, and whether a night takes 35,000 books.

## Keeping the filers off the members' cores

A packet takes a core about 2 s, so 140 filers a second would take 280 of the 400 cores.

| Option | Verdict |
| --- | --- |
| Hosts with only filers | Not built. It needs 70 more machines, and every upload would cross their tunnels |
| Save packets, and replay them | Not built. It would be a second client, without the first one's retries |
| **Hold each real client just before its upload** | Chosen, for steep rushes only. At 18 a second the filers take a tenth of the cores, and deal on arrival |

It errs against us in three ways. A held filer dealt beside three others, in 1.8 s in place of 0.8. Its connection has closed. And it seeded before the load showed who is slow: two slow machines drew 3,600 of 4,300 dispersals.
It errs for us in one: the terms were fetched before the peak.

## The floor

A hop is 0.29 s. A vote's trip takes a mean member 1.2 s, and a filer's round trip is 0.45 s on average and 0.8 at most. The measured times are means at 18 books a second, from the carriers' debug lines `carrying`.

| Step | Floor of this design | Measured, s |
| --- | --- | --- |
| TCP, TLS, the offer and the terms | Four round trips, 1.8 s | 1.9 |
| Dealing | | 0.8 |
| The upload and its answer | 2.1 s of bytes and a round trip | 2.55 |
| `Carry` | A trip | 1.2 |
| Requests, slips and acks | Two hops and a trip, 1.8 s | 2.0 |
| The wait for a cut | Half of a mask lot's two trips, 1.2 s | 1.6 |
| The fold and `Folded` | Two hops and a trip, 1.8 s | 1.9 |
| Signatures, and the way back | A hop | 0.4 |
| In all | 11.4 s | 12.3 |

The slowest 1% are far, have 20 Mbit/s and just miss a cut. Their floor is 3 + 0.8 + 7.7 + 7.5 = 19 s, and they waited 20.2. So 15 s needs another design, or half the packet.

Receipts are bound by processor time. At 138 a second the median machine was two thirds busy, a quarter of that with its tunnel and kernel, and two slow ones had fallen behind. That suggests a limit near 190. The links would allow about 290. We did not drive it to its limit.
A carrier's 16 places turn over in 4.5 s, which allows 350 a second. So its smaller memory costs nothing at the top rung. At k = 1 it has four places, for 57 a second among 67, which is about what their links carry.

## What each change gained

The first five ran only together: the median fell from 14.0 to 11.65 s, and the slowest 1% from 23.3 to 20.2. A [cheaper book](cost-of-a-book.md) came in between too, and has about 0.6 and 0.9 s of that. The lab's steps tell the first two apart.

| Change | Gain |
| --- | --- |
| The offer has the filer's standing, if its first book would be taken | Finding fell from 2.32 to 1.88 s |
| That filer does not wait for `100 Continue` | Uploading fell from 3.18 to 2.55 s, of which 0.2 is the smaller packet |
| Members ask for a fold's rows before the cut | A hop, calculated |
| The carrier asks for signatures during the fold | A hop, calculated |
| Filers seed the farthest members | The rest of a fall from 8.0 to 7.0 s after the upload, so about 0.4 s |
| A rung is passed over if the stalled fold had too few helpers for it | Among 34 on one machine, with 11 liars and 200 cells, the slowest filer waited 51 s in place of 91 |
| The wait for a stalled fold goes by what the last took | The first stall fell from 40 to 25 s, and a second would from 55 to 29. With 33 liars the slowest 1% waited 108 s in place of 186, but that run also passed over the middle rung |

We had guessed that passing over a rung would be enough. Among 100 the liars began over 2.5 s, in the middle of a fold, and the middle rung stalled too. Presumably that fold had enough helpers for it. Liars can always arrange that.
With 8 of 34 killed, the middle rung served the rest of the night, on real processes.

## What lost, on paper

| Idea | Gain | Why not |
| --- | --- | --- |
| Vote for the next cut during a fold | We guessed 1 s. The logs showed 0.3 | The cut waits for the mask lot, which is sealed 3.25 s after the last |
| Also seal mask lots at a quorum, and shorten the hearings | 0.8 s of the slowest wait | A third more folds. Each is 19 MB, and at 18 books a second they are already two thirds of a member's bytes |
| Post a book while it is still uploading | 1.2 s | A filer that stops would hold a place in the ledger. To free that needs a new vote, with which a carrier could erase complaints |
| Ask every carrier for its next book ahead | 0.8 s | 30,000 more standing requests |
| A receipt without a fold | 3.5 s | Until then a packed book can be lost with 18 members |

## Nights without filers

| After the cut-off, s | First visit | With the new gates |
| --- | --- | --- |
| Timed, and a job's first night | 3.22, 3.88 | 2.17, 3.46 |
| `wan-faulty` | 5.54 | 5.00 |

With `wan-faulty` the last node was sealed 1.5 s after the cut-off, and with `wan-crisis` 2.5 s, against 0.1 s without faults. That is the largest gap left. In `wan-faulty` one restarted bank also waited 34 to 38 s for its result, which we have not traced.
The rushes of 620 to 10,000 books ran before the new gates, but for the second with liars.

## Two earlier doubts

A bank's slowest receipt took 8 to 11 s in seven nights with a register, and 17 s in an eighth, against 7 to 13 s without one. But those filers came after the banks. Among 16 on one machine it had nearly doubled beside 100 filers, who dealt on the banks' cores. That is the likely cause, and we have not isolated it.

The time after a first night's manual cut-off was 4.71 s with 1,030 books, 4.70 s with 10,000 and, with the new gates, 4.60 s with 35,000.
That night reached 152 receipts a second. Its slowest 1% spent 46 s of their mean 81 before they dealt, probably in the lab's own queues on slow machines: only 13,500 packets fitted ahead.
