# The allocator

> **Since then.** The node no longer uses mimalloc. Large buffers come from [one pool](buffer-pool.md), and every freed block is [wiped](wiping.md).

## Problem

A night allocates and frees buffers of 1 to 64 MiB all the time. glibc hands each one back to the kernel, so the next
is faulted in again, and page faults are dear on virtual machines.

## A synthetic loop

Ten steps, each filling and freeing 177 MiB, with a pause between steps. Three runs each, on a shared 32-core machine.

| Allocator | s/GB, 0.3 s pauses | s/GB, 1.5 s pauses | Held at the end of the 1.5 s run |
| --- | --- | --- | --- |
| glibc | 0.80–0.85 | 0.79–0.85 | 3 MiB |
| glibc, never trimming or mapping | 0.11–0.12 | 0.11–0.13 | 177 MiB |
| jemalloc | 0.68–0.72 | 0.72–0.80 | 35 MiB |
| mimalloc | 0.04–0.36 | 0.71–1.68 | 7–10 MiB |
| mimalloc, purging after 10 s | 0.27–0.39 | 0.38–0.61 | 190 MiB |

mimalloc takes 70 to 1,700 times fewer faults than glibc, as it asks for huge pages, but their cost varied a lot from
run to run. The loop did show that its default purge, after 1 s, throws the gain away when steps are further apart.

## A real night

`lab night` with 8 banks, 200,000 cells, level `cells` and the standard WAN. Three runs each, the four variants side by
side, at a load average of 30 to 55. A night that makes more stock moves more memory, and was not measured.

| Allocator | CPU s per node | Peak MiB |
| --- | --- | --- |
| glibc | 1.09–1.15 | 254–271 |
| glibc, `MALLOC_MMAP_MAX_=0` and no trimming | 1.05–1.09 | 269–287 |
| mimalloc | 1.18–1.22 | 235–257 |
| mimalloc, `MIMALLOC_PURGE_DELAY=10000` | 0.95–0.96 | 257–269 |

The nights took 9.0 to 10.3 s with every variant: at this size they wait for the network.

## Wrong guesses

- That switching to mimalloc would be enough. As it comes, it cost 5% more CPU than glibc on the real night.
- That the loop would predict the night. Tuned glibc was steadily seven times faster than glibc in the loop, and
  gained 4% on the night.

## Choice

mimalloc with a 10 s purge delay: 15% less CPU than glibc at the same peak, and it still gives memory back between
nights, which tuned glibc never does.

## Later, with stock

A night that makes stock frees buffers of one size and then needs another, so little of what is kept is used again. On 100 machines
the default night took the same CPU with the default delay of 1 s, and its nodes' peaks were up to 50 MiB lower (one run each). So
mimalloc is now used as it comes.
