# A cold session's window is one of its terms

> **Since then.** Only a session whose stock fits one round plans that [for a quorum](screens.md#the-bytes-of-lots).

## The problem

A cold night evaluates one window in each lot's latency, whatever disk the banks have. And with dealers gone, its first window [fell short](bugs/open-slow-cold-night.md), which cost a round of lots.

## Options

| Where the window goes | Verdict |
| --- | --- |
| A field of a new kind of proposal | Not built. Every reader of results would need both kinds |
| A number in place of the flag `cold`, which encodes alike for 0 and 1 | Not built. It changes a type that banks keep signatures on |
| **The program's last line** | Built. No encoding changes, so every earlier proposal keeps its digest. The currency is named in the same way |

The default stays, as more would refuse jobs that fit today. The first window's lots are now planned for a quorum of dealers, which up to doubles their dealings.

## Measured

All runs were exact, on the standard WAN, on one machine of 32 cores that was shared. Four banks ran 30 million products in 24 layers.

| | After the cut-off | Sent | Peak disk |
| --- | --- | --- | --- |
| Before, in a release build at a load of 26 | 31.8 s | 1,754 MB | 662 MB |
| Planned for a quorum, in a debug build at a load of 680 | 64.0 s | 1,902 MB | 703 MB |
| The same at the same time, with 704 MiB | 55.9 s | 2,058 MB | 915 MB |

Only the last two times can be compared, and the cores bounded both. The simulator's slow night met its limit with the [fence](fences.md) alone, so the plan for a quorum has no measured gain of its own.

## Sharing the window among kinds

That night met its limit so narrowly that unrelated changes tipped one of eight schedules over it. Its squares are used last, yet held half of the window throughout. Half of the room now goes by what each kind has left.
Over the eight, its first night ended after 1,667 virtual seconds on average, in place of 1,795, with no more room. Giving all of it by size would starve a small kind that is used first.
