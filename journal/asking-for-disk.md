# Asking for disk before taking it

> **Since then.** The ledger now [counts the disk](counting-the-disk.md), and the charge holds one lot at its worst. So step 5 is gone, and liars can no longer make a night wait for space.

## The problem

The ledger limits stock in items and in numbers of lots, but the disk holds what the items are made from. Approval asked for an estimate, nothing enforced it, and a write that found no space ended the node.
These are the fullest node's MiB on 0.6.0, measured by a reviewer (a model).

| Banks, cells, fault | Approval | Peak |
| --- | --- | --- |
| 4, 40,000, none | 430 | 368 |
| 4, 40,000, withheld acks | 430 | 636 |
| 4, 800,000, cold, none, stopped early | 3,524 | 4,399 |

The reserve is in a night's terms, so it cannot change while 0.6.0 shares the roster. All that follows is a node's own choice.

## What was chosen

1. **A finished lot is its items.** They are always written, and the dealings erased. Memory is only a cache.
2. **Lots are taken oldest first, as they fit at their worst.** The driver tells the engine its free space on each turn. The oldest unfinished lot is taken as long as what the ledger has named of it fits. `disk_mib` limits only the later ones, as a node that is needed should rather pass it than stall.
3. **Books and tables wait too,** while the free space is down to a floor of a 32nd, or 64 MiB.
4. **Any other write waits in the store.** It has changed nothing that a commit names, and nothing is released until its commit is durable. So to the protocol it is a slow disk.
5. **`approve` asks for the free space of one lot at its worst,** unless a quorum offers that. A standing order does not, as nobody is there to free it.

With these, the cold night above ran to its end on disks of just that size, and peaked at 2,851 MiB. Of those, 1,461 were fragments, mostly of spent lots. The warm one peaked at 244 MiB, and at 261 with a bank that died early.

## Options

| Option | What came of it |
| --- | --- |
| Every `put` says whether it saved, as the design proposed | Not built. Each of 21 callers would need a path on which it has not saved, and a mistake in one acks what is not there. Not asking for the data, and waiting with what is left, needs no such path |
| Only waiting in the store | A node that waits erases nothing, so it would stay full after the others had finished the night. It is only the last resort |
| A floor in an allocated file | Not built. It would let a node erase even after another program has taken every byte, but is in every backup and every measured folder. Such a node now waits |
| Steps 1 to 4 alone, on the 441 MiB that 0.6.0 asked | Nights stalled in all three runs with a dead bank. See below |
| Not saving a dealer's own shares, or other kings' whole products | About 130 MiB less for that lot, by calculation. A death while the second lot is dealt would still need 470 |
| Asking for every lot at its worst | The register's night among 100 would ask for over 28 GiB, and must fit 23.5 |

## A wrong guess

I expected one lot at a time to fit the old reserve. After a night with an absent bank, lots are planned for a quorum, and one dealing then had 66 MiB where a healthy one has 21 to 27.
A node that no dealer had seeded held 143 MiB of the first lot, 198 MiB of the second's dealings, and needed 93 more for its products. That lot could have come to 559 MiB. Hence step 5, which raises this night from 430 to 899 MiB. It adds nothing to a night whose stock is large.

## What it does not promise

Every dispersed dealing's fragments stay until its lot is used up, and a burnt lot's dealings until the attempt ends. So liars can still make a night wait for space on disks that have just what approval asks. Only the ledger can bound that, which takes a new release.
A sync that fails for lack of space, as on some network file systems, still stops the node, since nobody knows what the file then holds.
