# The engine's disk has a thread of its own

## The problem

The engine wrote a turn's values, synced them, and only then took its next turn. A night writes about 580 MB a node. With 16 nodes on one busy disk, a review by
a model found an engine in commits for 33 s of a 66 s night. The rule that matters is only that nothing *leaves* before the state behind it is durable.

## The design

A turn's writes go to a second thread with all that the turn produced: messages, votes, replies, answers to queries and the status. That thread merges the commits
that have queued, syncs once, and releases the turns in order. The engine reads pending values from memory.

| Question | Answer | Why |
| --- | --- | --- |
| May a turn that wrote nothing skip the queue? | No | It may rest on the turn before |
| Who decides where a value lies? | The disk's thread | Queued turns then share one pack and one sync, and a value that dies in the queue is never written |
| Does a new result wait for the queue? | No | The archive was always written ahead of the roster's own disk, and a certified result holds whatever that disk says |
| Do answers that wait for the disk count as queued on their link? | Yes | Otherwise a slow disk looks like an idle link, and the dealer goes on dealing |
| Is a lot's Δ synced at all? | Yes | Otherwise every restart would be a lost disk |

## What it gained

**Nothing that we could measure on fast disks.** On 100 machines whose disks write 1.5 to 1.8 GB/s, a build with this, with pacing by the link and with two more layers took
27.6 to 31.6 s in five runs of five settings, against 27.0 s for the release. It was not timed by itself. We had expected 1 to 2 s. A trace showed why: the median engine is busy
for only 6 to 9 s of the night, and the lots [wait for other things](slowest-machines.md).

It does take 1.3 to 3.3 CPU-seconds off the engine's thread, nearly all of it the kernel finding fresh pages for its cache, and 18.6 s with 2,000,000 cells. A turn waited up to 1.1 s for its sync while
books arrived. Before, the engine stood still for that time.

## Past the page cache

Fresh pages for the cache are most of that thread's CPU, so we also wrote large values with `O_DIRECT`. One run each on the same 100 machines, with an allocator that never purges:

| Large values | In all, s | CPU s | Of which the disk's thread | Peak MiB |
| --- | --- | --- | --- | --- |
| Through the cache | 30.7 | 25.4 | 1.6 | 987 |
| Direct, and read back from the disk | 29.0 | 24.5 | 0.8 | 1,011 |
| Direct, and kept in memory until they are read | 27.6 | 24.2 | 0.7 | 1,313 |

Equal runs differ by 3 s in all, so only the CPU and the memory mean much. On a second batch of machines, direct writes left the total at 33.0 s.

We kept the cache. Direct writes save a second of CPU off the critical path. But nearly every large value is read back on the engine's thread, and a large night's stock after the cut-off.
At 250 MB/s, 1.5 GB of it would add 6 s to the time that matters (calculated). Keeping values in memory instead costs 300 MiB. The commit "Write large values past the page cache" has the loser.

## A fault that it uncovered

We first released a turn right after the index's commit, and tidied the files afterwards. The test of a node whose folder is deleted then failed: the node answered. An open file takes writes and syncs
after it has been deleted, and the old code had noticed that only by luck, when it looked at the file's size for a compaction. Every commit now checks that the index still has its name.
