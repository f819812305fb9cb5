# Counting the disk in the ledger

## The problem

A night's charge for its stock was an estimate, and nothing held the night to it. Since [asking for disk](asking-for-disk.md) a full disk only stalls a node, but liars could still make a night wait for space for good. The fragments of each dispersed Δ stay until its lot is used up, and a member that never acks has a Δ dispersed in every dealing that does not seed it.

## A second reading of the design

Another model had designed this: count every lot in flight at its worst, refuse a dealer blobs for more than t parties, and derive the charge from the real shapes. I checked that against the code first, by reading.

| The design said | What the code showed | What was built |
| --- | --- | --- |
| The ledger counts a lot's Δ and products | A node already takes only as many unfinished lots as it has space for, and can free those bytes by itself | The ledger counts only what a node cannot free. The reserve has one lot's Δ and products, and not 24 |
| `disperse` refuses a dealer blobs for more than t parties | Every night would then wait for honest members' late acks, and four paths never send one: a burnt lot, a lot beyond a member's window, a restart after the lot was finished, and a lot with no useful item | A lot names whom each dealer must seed, and no dispersal is refused. Only a session that has run out of room waits for acks. All four paths now end the blob |
| Spent lots' fragments are the lesser cause | A cold lot stays until its last kind is used, and a slow kind is topped up in every lot. So the lots that stay can grow with the program | A lot loses its dealings and products once any of its items is beyond replay |
| A window that is full of other kinds still gets what a step needs | A party asks only for stock beyond the window's target. One that waited for stock within it would never ask | A cramped ledger makes it ask |
| A node drops a burnt lot's Δ once it has tested the confession | It did so already, but the blobs stayed until the attempt ended | They go at the burn |
| The books' room is lent, and the window narrows when the sum passes the whole | That holds | The same. No new lot gets what the books have taken, and the stock is dropped only if it no longer fits |

A rule without a list in the lot would be simpler: refuse a blob to the t parties with the dealer's oldest blobs. But that set changes as honest members ack, so it can come to name a party that an honest dealer could not have known to seed.

## A wrong guess: a bound with no count

I first rationed only the fragments, and reserved all the rest at its worst. The window's rules bound the items, so that seemed enough. These are the MiB of the charge for the computation, calculated from the real shapes.

| Banks, cells, groups | 0.6.1 | Everything at its worst | Counted |
| --- | --- | --- | --- |
| 4, 2,000, 20 | 5, and 16 by hand | 63 | 51 |
| 4, 40,000, 400 | 113, and 334 by hand | 1,010 | 997 |
| 4, 200,000, 2,000 | 566, and 394 by hand | 2,081 | 1,761 |
| 100, 200,000, 2,000 | 580, and 250 by hand | 4,723 | 3,062 |
| 4, 800,000, 200,000, cold | 3,232 | 7,826 | 7,299 |
| 100, 4,000,000, 1,000,000, with a floor | 2,394 | 19,764 | About 5,300 |

The register has 37 kinds, and each may have a whole stretch of 152 MiB beside its share of the window. And a lot with the widest kinds has 4 MiB of headers among 100, where I had assumed one. So the ledger counts the items too, and the room for lots is only a choice of speed.

## What it costs

- The register's night among 100 asks for 20.9 GiB, where it asked for 18. It borrows about 4 GiB of the books' 7.7, where it borrowed about one.
- With five members that ack only where they are seeded, and dealers that seed them only when they must, that night's window fills without ever being cramped. So it has its 12 lots being dealt and 24 in flight, as before.
- Small and middling nights ask for two to ten times as much, and a cold one for about twice. Most of that is one lot at its worst, and the fragments of the lots that are dealt at once. A healthy night uses no more than before.

On real nodes whose disks had just what approval asked, these nights of 40,000 cells in 6,000 groups were exact. Each is one run, on a busy machine.

| Banks | Night | t members | Asked, MiB | Peak |
| --- | --- | --- | --- | --- |
| 4 | Warm | Withhold acks | 1,526 | 388 |
| 4 | Cold | Withhold acks | 1,120 | 388 |
| 4 | Cold | Die | 1,120 | 395 |
| 7 | Warm | Withhold acks | 1,761 | 629 |
| 7 | Warm | Die | 1,761 | 515 |
| 7 | Cold | Withhold acks | 1,313 | 596 |
| 7 | Cold | Die | 1,313 | 589 |

So the charge is two to four times what such faults take. It could be smaller if a lot that is planned for a quorum were cut in two, which was not tried.

## What stays

- **A bounded disk cannot serve every laggard.** Liars can run ahead of an honest member that is slower, until its checkpoints are gone, and then stop. Nobody can tell that member from a dead one, so the ledger must either wait for it or keep all that it has missed, unless its wires are shared anew. Three attempts stay within the reserve, and later ones keep four times as much each, as all did before. Waiting instead would need a vote on each laggard's progress, and was not built. That is known issue 350.
- **A network that makes lot after lot thin adds headers.** The margin has those of t+1 burnt lots, and for a warm night those of all its lots once more. Liars alone cannot go on, since kings that fail are left out, and audits name the others. That is an argument and no proof, and the simulator holds every count against its terms.
- **The room for books is still a formula,** with filers' books at their usual number.

## Corrections

The books' reserve holds t+4 corrections beside t blobs of every book. Few books have any blob, so the ledger now counts fragments, and takes a correction while its worst fits. That is 8 of 10 banks, or 68 of 100, and costs no disk. A healthy bank then waits only if over 2t others are pending, so that any quorum has a slow one anyway.
Reserving a correction for every bank would have cost the register's night another 3 GiB. Charging further ones to the budget would have overrun the members that have less.
