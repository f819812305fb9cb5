# Wiping freed memory

A minute after the result, all 20,000 of a bank's figures were still in its node's memory. A shorter purge delay changed
nothing, and most copies lie in buffers of HTTP, the parsers and the store, which `Zeroizing` cannot reach. So the allocator
zeroes each block as it is freed, and the same scan then finds none.

## What it costs

A night of 16 banks and 200,000 cells at the default level, with a timer around the zeroing. It took 19.1 CPU seconds a node.
The figures are one node's, and the two others that were read differed by under 7%.

| Size of the block | Blocks | GB | CPU s |
| --- | --- | --- | --- |
| Under 256 bytes | 6,300,000 | 0.3 | Too short for the timer |
| Up to 4 KiB | 740,000 | 0.9 | 0.04 |
| Up to 64 KiB | 260,000 | 3.0 | 0.06 |
| Up to 1 MiB | 14,000 | 2.3 | 0.10 |
| Larger | 1,900 | 4.4 | 0.17 |

That is 11 GB and about 0.4 s, or 2% of the night. We had guessed twice as much: a block has mostly just been used, and is zeroed at
about 30 GB/s.

## Wiping less

| Option | Why it lost |
| --- | --- |
| Only while a book is being read or dealt | The copies are not freed then. A connection's buffer goes when it closes, the store's when the disk thread has written it, and the report reads the book again after the result. Each is one more window that a change elsewhere could move, silently. |
| Spare large blocks on the engine's threads, unless it holds a book | It could be sound, but the engine must tell the allocator. Books are dealt during half of that night, so it saves at most about 1%. |
| Purge the heap after the night | That frees only whole pages, and so leaves whatever shares a page with a live block. |

Neither of the first two was built. Wiping everything needs no list of the places where figures go, and also takes seeds, masks and shares.
