# One ledger, in epochs

## The problem

The ledger died with its roster, and each fact that had to survive had its own way across: name tags, last words, trails and editions in the transfer, and words that each node
carried on its disk and cast again. The transfer had to fit one message. So a roster ended at 25,000 sessions, a bank kept 48 words among 100 banks, and a vote could wait, nameless, until its name was heard.
Of 420 bug entries, 145 mention a restore or a change of roster. One test still failed: a change that dropped more nights than the transfer held lost votes.

## The decision

The ledger has a lasting part: the used names and the banks' decisions. The commit that ends the last session fixes it. The old quorum signs its digest and length, with the next roster, the release and the last verdict, and the next ledger starts from it.
No node casts an old vote again, and nothing has a cap.

| Question | Chosen | What lost |
| --- | --- | --- |
| How does the state reach a newcomer? | The engine fetches it as any document, in parts of 1 MiB, and queues the log's events meanwhile | Through the new log, as votes: no fetching and no retention, but 100 banks' 1,024 decisions are some 8 MB against a ration meant for small votes. Between supervisors, as notices: the simulator would never reach it. As the log's snapshot 0: the log would need the state before its founding |
| May a node that has not caught up serve it? | Yes, and nothing else | No. A log stops when its engine owes snapshots, so a quorum that lacks the state could keep its only holder from catching up. Found on paper |
| When is a saved state erased? | When an epoch starts that it neither leads into nor out of | Keeping only the present one. A signer that restarted and then heard of the certificate would have switched without it |
| Are old names in clear? | Yes. Decisions show names anyway, and a newcomer's standing orders can say which night it missed | Tags, which need a second path for every message. Names that 0.3.0's transfers list stay tags, as nothing else is known of them |
| Do convictions last? | No. They are about dealings under the old keys | |
| Does the old log order the new founding? | No. The rehearsal and the second founding stay | It would close the hold-up of a founding by a scheduler. But old members would have to post newcomers' sharings and acks, the ledger would verify them, and the first founding would still need today's code. That adds a protocol and removes 106 lines |
| How do the names of earlier releases enter? | Once, in the inheritance: up to 256 in a vote, on the word of t+1, and before the member's vote on the last result | Only refusing them on each disk, which decays as members leave |

## Nights in the way

Postponement guessed which nights should wait. It needed waivers so that one stuck night did not stop all others, and held time to make up for the wait, which a node's own downtime then lengthened.
Now the roster's file may name a time. Nights with a later cut-off wait. Half an hour after the time each node ends its approval, and they open. A timer only ever ends an approval, so none voids a receipt.

The plan was to hold all later nights from one lead before the time, with each order's own lead. But a series' night is approved only one lead before its cut-off. So holding timed nights from the quorum on is the same for a series, and needs no lead.
Only a manual cut-off needs one, and 12 hours serve. The time is outside the fingerprint, so a change that has lapsed is tried again with no new `join`.

Without a time, overlapping nights put a change off for as long as they overlap. That is worse than before for such consortia, and the price of one rule.

## The upgrade

A node refused to upgrade only for filers' receipts. It now refuses while it holds a book's header in an open session, since a quorum acked each book and every quorum has an honest one of those.
At first any shares counted, as we thought that a header does not say what it is for. But a standing order's night has stock for hours each day, and that refused the upgrade all that time. A header does say it:
a book's has t seeded members, and a lot's t+1. Only the first release saved none, so there any shares count. An empty night is lost to an upgrade either way.

That refusal would have stranded every node that was down in mid-night, as the old release has no peers left. So before it refuses, a node listens for five seconds for a quorum's signatures on the end of its roster.

Members used to listen for good under every fingerprint that a laggard might derive, up to four for each old roster. The laggard now calls under its old roster until its upgrade is certified, where the others answer anyway.
We first meant to leave it to a history file, which would have made a quorum that needs the laggard wait for an operator.

## What we got wrong

- We stopped copying endings to the archive, as the ledger has them. A test showed that a bank which has left, and so has no ledger, then no longer knew that its night was cancelled. The copy stays, for that alone.
- A bank that has left kept its last book until it was sure that no result would come, which it can never be. It now erases the book after 15 s. A slow leaver's last report may then lack its own positions.
