# Contradictions in the manual

Two models that wrote none of the code listed 36 places in which pages of 0.6.0's manual disagreed. We went through all of them against today's pages.
This was done by reading the pages, and the code for the filer's level. No behaviour was run for it, and nobody else has read the verdicts.

Those that are not named below had been mended with 0.6.1, or were not contradictions on a second reading.

## The stronger page was wrong, and no design avoids that

| Subject | What holds |
| --- | --- |
| "Every computation finishes" | It does once a quorum has submitted. Founding needs a timely network, and a night without books can lapse. Both are in the limits |
| "The node's key opens none" of the private outputs | It opens no record. With the log it gives the pads, and so the outputs, which is how they come back without `recover` |
| An upgrade costs no night "whether the new binary works or not" | That holds for a binary that fails its test run. One that passes it and fails later needs a bug-fix version |
| A night without books "expires by itself" | It lapses once later nights have run or need its room. Until then it harms nothing |
| Standing orders outlast every upgrade | Those from before release 5 do only if peers have a record. Those binaries cannot be changed |

## One page was loose

| Subject | What holds |
| --- | --- |
| A recorded link | It stays secret, even from whoever later steals the key. What the key opens is what peers store |
| `cancel` | It works until the seal |
| t+3 holders under a floor | They count only at the level `groups` |
| The default of `--disclose` | A standing order keeps `alerts` |
| A filer's level | It files only at the level that it named, and not at one that shows less |
| A proxy that is down | It is as if no listener answered |
| A filer's unreviewed key | The filer waits until the night names its key, with or without a review |
| The disk for results and publications | About 100 MiB a night, and 120 MiB a publication |

## The weaker page was right, and that may be a bug

| Subject | State |
| --- | --- |
| A receipt that had not reached a lost disk does not come back after a change of roster | The certificate names the book that counted, so nothing is lost but the earlier proof. The promise now says so. No design was tried |
| A sealed night always has the disk to finish | See the known issues |
| One absent bank can hold up the switch from release 6 | That release's rule cannot be changed |
