# One pool for large buffers

## The problem

In a profile of a night of 7 banks, the kernel's clearing of fresh pages took 33% of all samples, and the arithmetic 17%. These virtual machines hand free pages back to their host, so a fresh megabyte costs
about 3 ms. mimalloc gave freed memory back after a second, and a node's resident size rose and fell by about 1.7 GB in all, for a peak of 0.9.

A counting allocator showed a second loss. At the peak 629 MiB were live and 958 resident, of which about 60 were the counter's own. mimalloc sorts its address space by the size of the blocks, so
what the dealings free does not serve the extracted shares. A third loss was new: [wiping](wiping.md) zeroes every block as it is freed, and most large ones were zeroed again when they were taken.

## Options

Each row is one run of the default night on 100 machines. Rows of one batch shared their machines and their code.

| Batch | Allocator | The engine's CPU s | Of which the kernel's | Peak MiB | In all, s |
| --- | --- | --- | --- | --- | --- |
| 1 | mimalloc | 17.6 | 6.6 | 881 | 31.6 |
| 1 | It never purges | 14.1 | 3.3 | 987 | 30.7 |
| 1 | And 600 MiB are touched when the session opens | 13.0 | 2.0 | 1,209 | 29.1 |
| 2 | mimalloc, without wiping | 17.1 | 6.4 | 991 | 31.7 |
| 2 | **The pool**, with wiping | 14.8 | 3.9 | 1,031 | 28.6 |
| 2 | And 500 MiB are touched when the session opens | 13.8 | 2.9 | 1,184 | 31.6 |

So the pool by itself saves 2.3 CPU-seconds, wiping included, and no memory. The totals are within the noise. Touching pages ahead moves a second to another thread, but costs 150 MiB or more, and was dropped.

A pool for each kind of buffer, owned by the session, was the first plan. It would have had to reach into the transport, the store and the kernels, and buffers of one kind could not have served another.
In the allocator it takes 200 lines. Blocks of 64 KiB or more are cut from the lowest gap that fits, and the list of gaps lies outside the memory. So a free block is all zeros, and zeroed memory costs nothing.
An allocator that keeps headers inside its blocks could not promise that.

## The peak

**We expected the pool to lower the peak, and it did not.** The counter showed the resident size growing by 130 MiB during the check, while the pool emptied. A slice's candidates were hundreds of short columns, too small for the pool.

| Step | Peak MiB | Compared with |
| --- | --- | --- |
| [The window gate](window-gate.md) | 917 | 1,003 on the same machines |
| A slice's candidates in one buffer | 789 | 917 on other machines, with other changes between |
| Small blocks from the system's allocator | 732 | 789 on the same machines, for 22.6 CPU-seconds against 22.8 |

mimalloc is therefore gone. It was [chosen](allocator.md) for its large blocks, and its huge pages for each thread now only cost memory.

## When pages go back

When a session ends, and every minute while none is open. A timer alone would be simpler, and the lab would not see the difference. But a real night makes its stock hours before the cut-off, and would then fault its
pages in again just when time counts.

## Left

A dealer holds all its shares until their acks are ordered, which is about 330 MB. Dropping a share once it has left would lower the peak further, but a share that must be dispersed would then have to be dealt again.
