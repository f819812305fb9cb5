# The node's threads, and what the API may wait for

> **Since then.** The engine no longer waits for its commits: its disk has [a thread of its own](disk-thread.md). The rest
> holds.

## Problem

An engine's turn can compute for a second. The log must not wait for it, or one busy party would slow every round. Nor
should an operator's status. And nothing may be sent or answered before the state behind it is on disk.

## Shape

The log and the engine each have a thread and a disk, and one loop: drain a batch, take a turn, commit, release. One
sync covers a whole batch, so a slower disk gives larger batches rather than a growing queue. The engine's loop runs on
its own rayon pool, so a node with one compute thread hands nothing between threads.

The first plan had a configurable tokio runtime for both the network and HTTP. The network came to have a thread of its
own, so that setting was dropped, and the API has one thread, with blocking work beside it.

## Asking the engine, or reading a copy

Both exist, so both could be measured at once: one client polled each every 20 ms through a whole night of 8 banks and
200,000 cells on the standard WAN, with a load average of 55 on 32 cores.

| Path | Requests | Median | 99th percentile | Worst |
| --- | --- | --- | --- | --- |
| A copy published after turns (`/v1/status`) | 1,395 | 0.7 ms | 10.6 ms | 123 ms |
| A query between turns (`/submissions`) | 1,062 | 0.7 ms | 202 ms | 1,394 ms |

So the status and the plans are published, at most every 50 ms. Checking a book needs only the plan: 200,000 rows
(3.7 MB) took 0.11 to 0.18 s over HTTP during that night. Receipts and results still go through the engine, since they
are on its disk and are read once a night.

A long poll at first ended when its session vanished, taking that for a cancellation. Under load a test then failed: a
session also leaves the ledger once a quorum has certified it, which can be before a slow node has fetched the result.
The copy now holds the names that ever opened, and a session counts as cancelled only at a node that is caught up.

Three rules came from the throttle.

- A turn that answers a command always publishes first. Otherwise a client could approve a session and then be told
  that there is none.
- A query takes no turn. A long poll asks again whenever the copy changes, and would otherwise wake itself for ever.
- A result's time is taken when it is published, so it is never early. It is late by up to 50 ms, plus any turn that
  starts in those.
