# A small or cold session's lots stay in memory

**Outdated.** A finished lot's items are now always written, and memory is only a cache. See [asking for disk](asking-for-disk.md).

> **Since then.** What stays in memory is now a finished lot's items, and not its slices. The limit is still 240 MiB, and holds for a large
> stock too.

## The problem

100 nodes making 50 million triples on one machine spent much of their time waiting: at one point `top` showed 83% I/O
wait, with the one disk writing its limit of about 530 MB/s. Each node wrote every triple's randomness twice, as the
dealers' Δ before acking and again as extracted slices.

## Options

| Option | Cost |
| --- | --- |
| Write both forms (0793dc0) | 48 bytes a triple, before products and checkpoints |
| Keep the Δ, and extract again whenever a slice is read | Four extractions a lot. Not built |
| Write the slices without syncing | Both forms on disk at once, which breaks a cold session's 500 MiB. Not built |
| Keep the Δ on disk and the slices in memory, up to 240 MiB; past that, replace the Δ by the slices | Up to 240 MiB more memory, and one extraction after a restart |

We chose the last. A cold session's window fits in it, and a full stock still goes to disk. A full stock of more than twice that
[keeps nothing in memory](engine-cpu.md#memory).

## Result

`lab circuit --banks 100 --multiplications 50000000 --layers 40 --cold --scenario wan`, once each, on a machine that had other work:

| | Total | Peak memory | Peak disk |
| --- | --- | --- | --- |
| Both forms | 470 s | 593 MiB | 438 MiB |
| Resident slices (650c94c) | 377 s | 802 MiB | 468 MiB |

## A wrong guess

The first profile put page zeroing on top, so we expected the allocator to be the limit. Keeping freed memory saves about a
fifth of the CPU, but the wall time on one machine was the disk's.
