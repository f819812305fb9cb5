# One disk budget

No kept night makes way any more, and parked books leave room for a night: see [room to keep](room-to-keep.md).

## The problem

Each node chose for itself whose books to take, beside a reserve, and *stood aside* from the rest until a timer showed that it was needed. It had to choose before it could know which night would seal first.
Seven bugs came of that, and one had no fix: a night that overtook three others found no disk, and all later results waited.

## Options

| Option | Verdict |
| --- | --- |
| A better local rule | [None exists](bugs/open-night-beside-acked-books.md): acked shares cannot be given back |
| Banks decline a night, so that it lapses | Not built. t liars and one late bank could void receipts |
| Charge every open night whole | One bank that files on holidays fills a disk for 30 nights in 30 holidays |
| Charge a parked night nothing | Thirty of them fill the disks once every bank files |
| **Charge a night for the books that it has, and let it take one only if all of it fits** | Built. It is the banker's algorithm: the last night to take a book can always finish. It needs no word about parking, so the rule is the same for every night without a quorum of books |

A night leaves the disk for those that are due before it, or early books for tomorrow would shut tonight out. Pending books count towards the quorum, since nothing is asked again when they complete.

| The figure | Verdict |
| --- | --- |
| A decision of a quorum's, in the lasting state | Not built. It needs a command, a default at three kinds of start, and goes stale as results fill the disks |
| The smallest offer | One liar stops every night |
| **The (t+1)th smallest offer, which nodes renew by themselves** | Built. Each epoch starts with no offers, so a founding, an upgrade and a change of roster are one case |

Liars can move that figure between honest offers as often as they like. So a fall takes no stock away, and only stops new books and new stock.

## What stays

The t smallest disks may be below the budget. Such a node takes no books and no stock beyond its own disk, which is one flag. We first deleted the vote to make way too. But then one small member and one dead one
stalled a sealed night that the last release finished, so it stays.

A node's own figures for a night that has not opened are in no ledger. We first called them negligible. Among four banks, 16 such nights are as large as a whole night's books. So `approve` holds them against the disk.

## What it costs

Among large disks, nothing. On a disk for one night, a night that would overtake another now waits for it, before any receipt. The old rule sometimes ran it, in the other's room for faults.
And parked nights' books can use the budget up, where small nodes used to leave them without receipts. The next night then waits for a `cancel`, and says so.

## Tests

The simulator now checks every disk after every turn, and each story runs on the least disk that the rule admits. The mix `disks` found the estimate too low in 2 seeds of 200, by 2 and 4%:
it had no room for spare stock, or for the lots that make up for a burn. It has now.
