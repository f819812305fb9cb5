# What a slow member costs the others

## The problem

A member with a very thin link, or one that is killed every few seconds, [costs the others more](age.md#slow-hosts) than a dead one. This entry finds the causes, and [its second half](#the-mend) mends them for a member that keeps restarting.

## The trials

Each row changes one thing, and runs `slow_hosts.rs` of the simulator's tests with twelve seeds and a cut-off at 15 s. A cell has the mean virtual seconds until the others' receipts, and then from the seal to the result.
The last three rows cheat: they know which member is faulty, and so show the most that such a change can gain.

| Change | 4 banks: dead | 2 kB/s | Killed every 3.5 s | 7 banks: dead | 2 kB/s | Killed every 3.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| None | 8.0; 3.5 | 10.2; 3.2 | 11.3; 8.3 | 8.0; 3.4 | 12.4; 5.7 | 11.4; 9.3 |
| A peer whose link has broken in the last 30 s counts as gone, and no lot waits for the gone | 8.0; 3.5 | 10.2; 3.2 | 11.2; 8.2 | 8.0; 3.4 | 12.4; 5.7 | 11.5; 10.1 |
| A dealer disperses as soon as a quorum has acked | | 9.7; 3.3 | 11.1; 7.9 | | 10.7; 4.9 | 11.1; 7.8 |
| Every dealer seeds that member | | 6.8; 3.1 | 7.6; 7.3 | | 7.7; 3.0 | 7.8; 7.6 |
| That member deals no lot, and so is no king | | 10.2; 3.1 | 12.0; 5.1 | | 12.5; 5.7 | 11.4; 5.6 |
| Both | | 6.9; 3.1 | 7.7; 3.3 | | 7.6; 3.0 | 7.9; 3.3 |

## The causes

- **Receipts are late because the member is not seeded.** A dead one has no link, so every dealer seeds it. A slow one looks healthy until it has missed an ack, and the first books are dealt before that. Each then needs a dispersal, which is two more trips through the log.
  Dealers remember missed acks, so this costs only the first night.
- **Results are late because the member deals, and so becomes a king.** Lots then wait for it, and it dies before it has finished.

## The wrong guess

We expected the broken links to give the member away. But they break too late: the dealings that matter are made during its first life.

Dispersing at once gains little, and costs every healthy night the bytes of dispersals for those who are merely last.

## The mend

Those trials began the fault together with the only night. Then nothing can tell a member in its first life from a healthy one. But a real node that keeps failing has mostly done so for a while, and a consortium runs every night.
So the measurement now has three nights a minute apart, and also a first night that comes a minute after the fault has begun. There the broken links do give the member away.

A party is *restless* while it has started four times within two minutes.

- **Its peers** see that from their links. They seed it, ask it last for data, and as kings do not wait for its digest. The number of seeded parties follows from the dealing's shape, as before.
- **It** sees that from its disk, and deals no new lot of stock. So it is no king, and the ledger plans as if it were dead. It deals all the same once the others with a link are fewer than a quorum, or a lot that lacks a quorum has stood still for two trips and a second.

No rule of the ledger has changed. A healthy night has no restless party, and in the simulator its times are the same to the last digit shown.

These are means of eight seeds, in virtual seconds: until the others' receipts, and from the cut-off to their result.

| Night | Banks | Dead | Killed every 3.5 s, before | Now | Killed every 8 s, before | Now | 2 kB/s, unchanged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The first, a minute after the fault began | 4 | 6.5; 2.7 | 8.7; 6.2 | 6.5; 3.4 | 5.7; 2.7 | 5.5; 2.4 | 9.0; 3.4 |
| | 7 | 6.4; 2.9 | 10.7; 9.1 | 7.0; 3.6 | 6.2; 5.4 | 6.1; 2.6 | 10.8; 4.6 |
| The first, which begins with the fault | 4 | 7.8; 3.1 | 11.3; 9.5 | 11.3; 9.3 | 7.1; 5.0 | 7.1; 5.0 | 10.1; 3.5 |
| | 7 | 8.0; 3.3 | 11.3; 12.3 | 11.3; 11.5 | 7.4; 5.9 | 7.4; 5.9 | 12.3; 6.5 |
| The second | 4 | 6.2; 2.7 | 6.6; 4.2 | 6.6; 3.5 | 5.8; 4.6 | 5.7; 2.4 | 5.5; 3.4 |
| | 7 | 6.5; 2.8 | 6.9; 3.3 | 6.9; 3.3 | 6.4; 6.2 | 6.3; 2.6 | 6.0; 3.4 |

A member whose messages pass only every 0.5 or 2 s, like one with a slow disk, was within 0.8 s of a dead one in every such figure, and nothing was changed for it.

Each half mends one figure. In the first row, with kills every 3.5 s and three starts as the mark, the peers' half alone gave 6.6; 6.9, the party's own half 9.0; 4.5, and both 6.4; 3.7.

## What is left

- **The 0.7 s after the cut-off** in the later nights is all in the seal. The slow member's own book is still on its way, so the night cannot be [sealed early](early-seal.md). If that bank submits nothing, the night beside the thin link
  is as quick as beside the dead member, and that beside the killed one is 0.3 s slower. We first blamed the evaluation's choice of senders. To seal without that book would take from a bank the time that it was promised, so this is in the limits.
- **The night in which a fault begins** is known issue 166. A member that dies once, after 7 s, costs that night nearly as much as one that keeps being killed: 7.4 s after the cut-off among four, and 10.7 among seven.
- **A thin link** shows only once it has missed an ack. The simulator never holds up its log, so on a real link it may be seen sooner, as behind in the log. That has not been measured.

| Option | Verdict |
| --- | --- |
| Three starts | Tried, with the same figures within 0.6 s. A link's first start counts too, so four leave more room for a healthy node whose links are made twice |
| Kings wait for a restless party's digest | Tried. The second night's stock took 12.4 s, against 11.9 without that wait, and 10.8 beside a dead member |
| Peers count a restless party as gone | Not built. A node whose own network fails sees all peers so, and would disperse for all |
| Seed the peers that report a low rate | Not built. A node reports its configured rate until a night has taught it better, and by then it has missed an ack |
| The ledger takes no restless party as king | Not built. It needs a vote, and the lot would still be planned for that party's dealing |
