# Simpler rules for attempts, audits and repairs

> **Since then.** A lot now holds many kinds of item. A king picks no set of members, as its masks are [dealt](dealt-masks.md), and an audit
> [no longer needs a debtor's seed](spoilt-lots.md). Corrections are ordered by [revisions](revisions-of-books.md), not by versions. The other rules hold.

These were settled by argument, and then tested in the simulator. None of the alternatives was built.

## Lots belong to a session

A shared stock would let one night use another's leftovers. But then erasing shares, judging what a lost
disk affects, and bounding the ledger all cross sessions. Stock is made between approval and cut-off anyway.
So a lot lives and dies with its session, and holds one kind of item.

## Only the newest attempt is served

Serving every attempt until one is certified protects against restarts that never end. They do end: each
needs a taint, which needs a conviction or one of four logged disk losses per party. So a new attempt drops
the old one's lots, and a party holds one tape.

## Audit debts lapse with the attempt

A king must not pick a member that withholds its secret, or that liar spoils it for ever. If debts were
permanent, an honest party that could no longer pay would disable the king for ever, unless the ledger kept
burnt marks for all time. Secrets cannot simply be revealed after the session: for a good slice they would
give a corrupt king each member's unmasked product.

So a debt excludes a member within the attempt, where the ledger still has the mark. After that it only ranks
the member last, which keeps the next night fast and can disable nobody.

## Kings pick members at random

Taking the first 2t+1 that are ready is fastest, but liars on the best links are then in every king's set,
and one liar spoils a whole lot. With a random pick it is in two thirds of the sets, so a third of the slices
survive each turn. The king waits up to a second for more members to choose from.

## Versions, not back-pointers, order corrections

A header that names the one it replaces stops a delayed draft. It does not stop a node restored from a backup,
which would see that its saved draft is not current and submit it again, over the receipted correction. With
versions the ledger refuses it, and a node raises a version only for a submission made since it started.

## Each section of a dealing has its own check

With one check at the end, a dealer could commit to inconsistent shares, see its proof's challenges, and only
then choose which t+1 honest parties to satisfy: about 2^64 choices of secrets at n = 100 and 2^168 at n = 256.
Hashing each section's check polynomials into the next challenge fixes the choice first.
