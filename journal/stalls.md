# A stall is not a narrow link

## The problem

On 100 machines, hosts that lost a fifth to over half of their processor time had budgets of 4 to 12 MB/s, out of 125. There were two causes. The lab's imitated WAN [made a burst of each stall](bugs/lab-wan-bursts-after-a-stall.md). And the product [took any stall that lost packets for a narrow link](bugs/stalls-sink-the-budget.md), at either end of a link.

## The rig

`crates/net/tests/links/stalls.rs` runs the real transport in virtual time: one hub, and 6 to 99 peers with the standard WAN's delays and 1% loss. A host stands still for half of the time, for 30 to 170 ms at once. Its process is `Stopped`, or its packets are `Lost` both ways, or `Held`, or the first 12 ms are held and the rest lost (`Overflow`).

```console
CASE="100 200 Overflow" cargo test -p tidewater-net --test links survey -- --ignored --nocapture
```

Figures are Mbit/s over 30 s, with a ceiling of 200, from one run each unless a range is given. Runs differ, since losses are drawn afresh. "Before" is the same build with the new rules turned off.

| Case | Members | Last budget, before | Now | Arrived, before | Now |
| --- | --- | --- | --- | --- | --- |
| Healthy | 7; 100 | 200 | 200 | 182; 179 | 182; 179 |
| `Stopped` | 7; 100 | 200 | 200 | 100; 98 | 100; 98 |
| `Lost` | 7; 100 | 0.3; 2 | 200 | 4.7; 5.5 | 86; 72 |
| `Overflow` | 7; 100 | 0.3; 3 | 200 | 3.6; 5.7 | 99; 86 |
| `Overflow`, urgent rounds only | 7; 100 | 0.3; 3 | 200 | 3.7; 6.3 | 83; 81 |
| `Lost`, only the log's blocks | 7; 100 | 23; 61 | 200 | | |
| To a peer with `Lost`, where a healthy one gets 30; 1.8 | 7; 100 | | | 0.63; 0.18 | 24; 1.2 |
| The line widens from 20, urgent rounds only | 7; 100 | 20 | 200 | 17; 16 | 132; 95 |

At 1,000 Mbit/s among 100, `Lost` and `Overflow` kept the ceiling in two runs of three, and 414 to 495 arrived. The third was cut to 221 and stuck there, which step 6 below mends. That case was not run again.

Truly narrow links cost what they did. Each cell has what arrived, and what was sent.

| Line | Members | Before | Now |
| --- | --- | --- | --- |
| Narrows from 200 to 20, with 50 ms of queue | 7 | 18.0 of 22.3 | 17.6 of 21.9 |
| The same | 100 | 13.8 of 29.5 | 13.6 of 29.4 |
| 20, with 2 s of queue | 7 | 16.7 to 16.9 of 20.3 to 20.9 | 16.7 to 16.8 of 20.6 to 20.8 |
| 100, with 2 ms of queue | 7 | 60 to 73 of 73 to 88 | 60 to 68 of 70 to 85 |
| The same | 100 | 61 to 70 of 89 to 102 | 66 to 67 of 101 to 103 |
| A downlink of 20 that all send to | 31 | 17.8 of 26.9 | 17.7 of 27.1 |

## The rule

A narrow path's trouble lasts until the sender slows down, and a stall ends by itself. `rate/stalls.rs` and `rate/stretch.rs` have the details. It costs about 20 bytes in each report.

## What was tried, in order

A tester's patch let clear reports earn excuses for heavy loss. It was only partial, and sent 42% more on a line with no queue. By my reading, that is because a report counts a loss only after parity has had its time, up to 100 ms later, so that few reports are clear. I did not build the tester's other proposal, to excuse spans of time that t+1 links lose together. It does nothing for a stalled receiver, where one link is the only witness.

| Step | Result |
| --- | --- |
| 1. Count arrivals without waiting for parity. A link that comes clear at the same pace becomes patient. Other links' proofs stop a deep cut. An idle node's losses count for nothing | `Lost` among 7: 4.7 → 68. Among 100: 5.5 → 74. `Overflow` among 100 still sank in half of the runs, and a stalled peer among 100 got 0.4 to 0.8 |
| 2. Judge the frames after the last gap by themselves, and test the median estimate for depth | 87 and 76, `Overflow` 90. But the line with no queue was once not found among 100 for 5 s, and then overshot by 28% for good |
| 3. A stall must take whole bursts, and a proof must have three | That line was found again. A narrow line that also stalls still sank among 100 |
| 4. A patient link ignores small messages | That one held at 32 to 35 of 50. The line with no queue stayed at 200 in 3 runs of 10, since I had dated a bottleneck's losses, and later proofs then outdated them |
| 5. Nothing outdates a bottleneck, and many short gaps end patience at once | No false stall in 10 runs |
| 6. A short transfer is gainsaid by another as long. Frames that are kept back do not count against a rise | 25 members that send 100 kB to each peer four times a second, with a ceiling of 1,000. Last budgets: `Held` 132 → 1,000, `Overflow` 62 → 257 to 630, `Lost` 68 → 73 to 490 |
| 7. Only the node's own full pace is a proof of its uplink | An existing test of a line of 1 Mbit/s had failed in 10 runs of 150, mostly by false stalls. There was none in 292 runs after this |
| 8. Let urgent data count for trials at once | The last row of the first table. On a line of 50 with short rounds, 39.2 to 40.7 arrived, against 39.9 to 41.6 |

These lost.

| Option | Why |
| --- | --- |
| Undo a cap's recent cuts when a stall is found | On a shared narrow downlink, the others' backing off looks like a stall's end. Seven members sent 62 for 14, against 24 for 17. Stalled peers did as well without it |
| At most halve the budget for frames that were only late | `Held` with short pieces dipped to 540 and not to 200. But a line of 20 behind 2 s of queue took 15 s to find, against 5 |
| Let a patient link excuse light losses too | No gain in two runs of each case |
| End patience after two overflows of a queue | Step 7 had already cured what it was for, and short pieces under `Lost` recovered more slowly |
| Take a stopped process's time out of the pacer's sums | Not built. `Stopped` never lowered a rate |

I had guessed that held stints among 100 would read as a growing queue. With bulk they did not, at 200 or 1,000. They do with short pieces, where little was sent and the delay is long.

## What still stands in the way

- **A thin link cannot show a clear spell.** Under about 2 Mbit/s a link sends too few frames between two stalls. Among 100, at budgets under about 60, the log's lost blocks often make t+1 witnesses before enough stints have been sent. A line of 50 with `Overflow` ended at 3 to 38 there. This is known issue 290.
- **A sender of short pieces is cut once,** by up to 16, and needs 10 to 30 s to recover. Among 100, with one burst to a piece and `Overflow`, that cut led into the case above, and the budget ended at 7 of 1,000.
- A stall that swallows a sounding cuts the budget as before (from reading).
- Liars can claim proofs. That puts a deep cut off only while most congested links look stalled and have patience left (from reading; no lie plays it).
- What a stall loses is sent again, so a stalled host's links send about twice what arrives.
- Known issue 9 has another cause, and stays. A stalled peer is no longer the narrow link that liars need for it.
