# Words that a restore or a change of mind must undo

> Taking a vote back is now a [decision](decisions.md) with a higher revision.
> The first part is outdated. The log now [chooses before anybody signs](bugs/record-2-result-and-abandonment.md), and nothing doubts a disk.
> A change of roster [no longer gives up an overdue night](bugs/record-10-roster-change-voids-receipts.md).

A review by a model found three votes that outlived what their banks meant. Each had a test or a script that failed.

## A restored signer votes to abandon

Only its disk tells a party that it signed an outcome. Two signers that were restored in turn, each after the other had reported that
it had caught up, voted to abandon, and one place got two certificates. Never more than t were faulty by the documented count.

| Option | Verdict |
| --- | --- |
| Order "I will sign" in the log first | Sound, and costs every night a trip through the log: about a second of the four after the cut-off |
| Ask peers whether they hold its signature | The one that holds it is the slow one |
| Doubt every start after a seal | Sound. But the documented way out of a night that crashes nodes is `hold` and a restart, so every abandonment would be forced, and the warning would mean nothing |
| Doubt a disk that shows signs of age | Built |

There are two signs. The log says that the disk lacked one of its own blocks. Or the engine's disk has missed a seal, which also covers an
engine's disk that is older than the log's. The doubt is saved, or a second start would clear it. A party that was merely down at the seal
is doubted too, which costs it a `--force`. A copy made after the seal and after the party's last block shows neither sign, and the
security page says so.

The review's test waited for the restored parties to catch up, and unwrapped their votes. Both are now refused, so it asserts that instead.

The simulator now draws this story. Its first version passed 150 seeds with the fix taken out, and so showed nothing. Its backups were
taken as the session opened, before they held any shares. With backups taken 30 s later, 2 of those 150 seeds give two verdicts without the fix, and none with it.

## A cancellation that was taken back

`approve` dropped the order to cancel, and the ledger kept the vote. One vote also meant both "withdraw my approval" and "cancel".
Refusing `approve` while the vote stands was the smaller change, but left a bank no way back from a slip. So cancelling is now a counted
stance on the session's id, with the same code as abandoning.

## A roster's approval that was withdrawn

The task compared its wish with the ledger, and took the serial number from there. So it saw nothing to withdraw while the approval was on its
way, and a backup cast the approval again under the next number. Saving the number when the vote is cast is not enough: a backup from before
the charter has cast nothing yet. So `approve` sets two numbers aside at once, and the ledger takes any higher number. A disk that
finds a later word of its own in the ledger approves nothing.

## A liar's book in the way of a handover

A vote for a successor could simply count against every overdue session. But an approval stands for up to 30 nights, so a feed that is one
minute late would lose its night at the stroke of the cut-off. So giving a session up is a vote of its own, which counts only beside
its author's approval. A node casts it at once for what was overdue when its bank approved, and otherwise after an hour.
