# The ledger holds every decision of a bank

## The problem

Version 0.3.0 kept a bank's approvals, votes and standing orders on its disk, and logged enough of them to spot a backup. It numbered them in five ways, merged the log back into the disk after a restore,
and told a retry from a new command by its age. These stayed open:

| Story | On 0.3.0 |
| --- | --- |
| `approve` runs again after `cancel` | The vote to cancel is taken back |
| `cancel` runs without a quorum, and the disk is restored | It exits 0, and is then lost |
| An order is replaced, its backup restored, and the node upgraded | The old limit is proposed |

## Options

| Option | Verdict |
| --- | --- |
| Go on merging disk and log | Some thirty entries in `bugs/` did. Each kind of vote needed its own merge |
| One map in the ledger, with compare-and-set | A job that runs again reads the new number, and undoes the ending between its runs |
| Number endings too | A stale ending only stops something. To refuse an urgent one for its number is worse |
| **One map. A start carries the sender's [revision](revisions-of-books.md), and an ending ends the one that stands** | Chosen. A change of mind needs a number, and every command needs a quorum |

## What follows from it

- **An outbox is on disk.** An ending must act at once, also after a restart, and must count a start that is still on its way. A backup's outbox is only late votes. One that a closed ledger refuses is cast under the next roster.
- **An ending that comes before the node has caught up has no revision yet.** It is saved with the highest that the disk knows, and after a restart ends no higher one. Otherwise each restore of that disk would end whatever stood.
- **A start waits behind a pending ending.** Otherwise what was ended would be in force again until the ledger had the new one.
- **An order approves at revision 0.** So any approval by hand replaces it, and it undoes no `cancel`. Falling back and changing holidays are amendments: they keep the revision, and use compare-and-set.
- **A cut-off's revision is its time.** A later one wins, and nobody needs a number.
- **An order's document is salted**, so its digest lets no member test guesses at it. The price is that an empty disk cannot recognise a repeat.
- **A bank imports once.** Otherwise an old backup, upgraded later, would revive what had ended.
- **The import waits for the others' extents.** A backup holds the old ledger of its day, which lists its stale order. Only peers can show that. Each says how many lists it has seen of each bank, and t+1 higher counts void the import.
  One would do against liars that hide a list, but would let any liar end every bank's tokens.

## Result

Words, floors, stances, editions, order tags, stamps and the ages of requests are gone. Each story above is a test in `tests/processes`.

The ages gave two things that numbers do not. An ending no longer overrules a start that was sent earlier and is still in flight. A retried `cutoff` is no longer tied to the terms of its first try.

A ledger keeps 1,024 idle decisions of each bank. A job that runs again after that many later endings passes for a new one.
