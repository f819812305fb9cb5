# Mending damage, whatever the table

Testers (models) changed one byte of each kind of stored value. No answer was wrong, but six kinds stopped the node for good, although its peers had the data. There were three causes.

1. Each reader chose between `get`, for which damage is fatal, and `salvage`. Terms were read 18 times with one and 3 times with the other.
2. Every key, and every public value of up to 32 KiB, lies in an index that is verified whole.
3. Shares, the log's blocks and a kept night's shelves have no reader that could do without one of them.

Version 0.6.0 must still open the folder, so no stored layout could change.

## The table decides

A table is `Vital` or `Mendable`. The first has only `get` and the second only `salvage`, so the wrong one does not compile. That found nine readers of mendable tables that used `get`, and two that salvaged a certificate, which nothing would have fetched again.
A flag that makes `get` salvage was the other option. It hides from the reader that nothing may mean damage.

Any reader may be the one that finds damage, while the engine keeps lists of what is stored. So the archive signals when values have gone or come back by themselves, and the engine counts again.

Damage that a node bears would otherwise show only in its log, so `tidewater_damage_met_total` counts it, with an alert.

## The index has a mirror

| Option | Why not |
| --- | --- |
| Put results and records in packs at any size, as the tester proposed | The keys stay in the index, so a bad page is still fatal. A packed value takes a whole block, since 0.6.0 erases by blocks, and a commit with one needs two more syncs. Acks of books wait for such commits. A hole in the chain of certificates would also need new code |
| Read what is left of a damaged index | Nothing says which keys a bad page had, and it means parsing redb's format |
| Parity over groups of pages | It takes 6% and not 100%, but needs a checksum for each page and has a hole between two writes |
| **A second copy of each page** | Chosen |

The mirror is written beside the index and never synced. It needs no trust, since redb's header leads to a checksum of every page. A start that finds the index damaged opens it with the mirror's pages under the index's own header, and copies them over only if all of that verifies. So a mirror that a power cut or 0.6.0 has left behind can take no commit back. A running node knows each page's checksum, and mends single pages.

The mirror's bytes have their halves swapped, so that storage which keeps equal blocks once still has two. The first plan was to invert them, which would have filled the file's holes.

The long values of vital tables, such as the rosters of 100 banks, now lie in the index too. That is a layout which 0.6.0 reads.

**What stays fatal** is the index's header, the file `owner`, a missing index, and damage to both copies. The mirror has no header, since an older one could verify and so undo commits. A disk with less free space than twice the index does without a mirror, and logs that.

## A roster's store is fetched again

The protocol already bears an empty disk, and an archive that is ahead of the roster's store. So a node that meets such damage starts itself again, reads that store whole, and erases it if the damage is still there. The archive stays, with the positions and the results that only this bank has. The same goes for one kept night.

Dropping only the damaged share lost. It would leave states that no test of restores has reached, whereas an empty store is the best tested of all. A mirror for these indexes lost too, as they are on the night's hot path and in its budget of disk.

The node reads the store again before it erases it, and erases it only for a missing file or a wrong checksum. The first version also took a read that failed twice for damage, which [was wrong](bugs/passing-read-fault-erased-sound-shares.md). Until it has caught up, it counts among the t faults, as it did while it was down.
