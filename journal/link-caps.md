# Caps that a healthy network cut

## The problem

On 100 healthy machines, every lot waited for one ack in 10,000. A few links of each node had their caps cut to 6 to 20 Mbit/s, and
stayed there for over 10 s. With cuts turned off a night took 28.3 s, where it took 33 to 41. There were about 2,000 cuts a night, and
99.7% were first cuts, on one reading of a 50 to 130 ms delay.

## Three causes

| Cause | How I knew | Change |
|---|---|---|
| Every node began its bulk with the same receivers | The first links to be cut went to peers 63, 66 and 70, the far end of the nearest quorum | Each node starts elsewhere in the quorum. At most 8 of 100 have the same receiver in a turn |
| One spike was read as a narrow path | Twelve frames that were 101 ms late and lost nothing cut a cap 32-fold, in a run with no bulk at all | Delay alone must grow twice. Any first cut at most halves, unless a queue dropped a third of the frames |
| A cut cap rose by about 6% a second at first | Read in the code, and seen in the logs | It quadruples with each clear report, up to half of what it was |

The estimate from delay is the time spent sending, divided by that time plus the growth. For a short burst and a stalled receiver that is nearly zero,
whatever the path. A queue that keeps growing gives the same figure again, and a stall does not.

The urgent lanes still start at the far end. Their rounds are short, and that order is what hides the distance.

## What failed

The first rebound was for every link. A lone narrow link then overshot fourfold once, and sent 1.22 bytes for each byte, which its test refused. A receiver now
reports the most that it has ever taken in, and a rebound stops at a quarter of that. So a narrow downlink is never overshot. A narrow path to a wide receiver is,
at most once a minute. A liar's claim can only speed up its own link.

## What it costs

One run each of `all_to_all`, on a loaded machine, before and after the second change:

| | Mbit/s delivered | Lost after the first third |
|---|---|---|
| `gather n=31 down=20` | 17.9 → 18.5 | 4.3% → 4.2% |
| `gather n=10 down=20 queue=2000` | 17.0 → 16.5 | 0% → 0% |
| `share n=31 mbit=100` | 91.0 → 86.3 | 1.2% → 1.4% |

The circular order alone took the night on 100 machines from 40.7 s, with a second wave of lots, to 34.0. That is one run each.

## A regression from the sounding

After the uplink was sounded at start-up, the test of a route that grows 40 ms longer failed in about one run of eight (5 of 46), and never on the release before (0 of 48).
We first lowered the delay that counts as a new route from 100 to 30 ms. That changed nothing, since it needs t+1 witnesses. A trace of the budget showed the cause: the sounding
leaves its minimum at half, and until a trial had proven the rate, one link's delay walked it down there in steps of 4%. Four such steps in a row are now the most, as for a link's cap. 96 of 96 runs then passed.
