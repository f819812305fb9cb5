# What a slow member costs the others

## The problem

A member with a very thin link, or one that is killed every few seconds, [costs the others more](age.md#slow-hosts) than a dead one. This entry finds the causes. **Nothing here has been shipped.**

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
  Dealers remember missed acks, so this should cost only the first night. We did not measure a second.
- **Results are late because the member deals, and so becomes a king.** Lots then wait for it, and it dies before it has finished.

## The wrong guess

We expected the broken links to give the member away. But they break too late: the dealings that matter are made during its first life.

## What would mend it

A member knows that it has just started. If it has done so several times in a row, it could deal only for lots that lack a quorum. It needs its starts on the disk for that, and must not hold back a night that needs it.
Dispersing at once gains little, and costs every healthy night the bytes of dispersals for those who are merely last.
