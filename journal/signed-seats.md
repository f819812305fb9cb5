# Filers' revisions, and a signed root over their seats

> Since 0.5.0 a label's salt comes from [a second secret](bugs/filers-key-tested-guesses.md).

Written by a model. The options were argued, and only the chosen ones were built. Sizes are calculated unless they say otherwise.

## The problem

Each of these showed on real nodes of version 0.3.0.

| Fault | Cause |
| --- | --- |
| A `--replace` job that ran again put its older figures back, as book 4 | A correction named only the book before it, and a rerun read the newest |
| A filer got no receipt from a newcomer, or once t or fewer of its night's members remained | Members signed again on request, from a result that only they could hold |
| A filer that had missed its night was told to try again, for ever | The listener's offer left finished nights out |
| One hung member at the head of `--via` cost every filer 15 s: 0 of 40 got a receipt | The search for the night took the list as given |
| After a start, a listener said "catching up" for 55 s with 200 results | It read one old register every 250 ms, to learn who may ask |

Four mechanisms had grown around the first three. *Confirmations* made a receipt fresh, *probes* made those safe beside a vote to cancel, *vouchers* let a member sign for a result that it lacked,
and *agendas* let a filer guess its night. All had the members answer live for the past, or guess what the filer knew.

## Revisions

The filer's number is in the entry that it signs, and the ledger takes only a higher one than the seat's *folded* book has. A bank's pending revision bars lower ones too, but a filer's cannot:
a carrier posts it, and the ledger checks no signature, so t carriers could post 2^53 for every seat.

The entry still names the book that it replaces, since the undo must be exactly that packet.

**Is this the same book?** A repeat must exit 0, also from a folder that lacks the packet, and other figures under that revision must not.

| Option | Why not |
| --- | --- |
| Compare only revisions | After a lost folder, two books have revision 1. The loser would be called accepted |
| Keep a random salt beside each packet, as before | A retry in a fresh container would be told `taken` for the very book that counts |
| A key from the job, as banks have | One more option that an unattended job must get right |
| **Derive the salt from the filer's key, the proposal and the revision, and put the label in the seat** | Chosen. A thief of the key can then test guesses at past books. Before, it needed the night's folder too, which lies beside the key |

**What a thief of the key gets.** With the key alone it asks any listener for the proof of any past night, which has the label, and for that night's terms. It can then test whole books offline, at a hash each.
That finds a book of one or two figures, such as a bid, and confirms a book that it has from elsewhere. It shows no single figure of a book with many unknown ones.

We tried to close this, as it is closed for banks, and cannot while a repeat from a fresh folder exits 0. Such a job has the key and the figures and nothing else, and is told whether they are the accepted ones.
A thief with a guess has the same, so it gets the same answer. A bank's job escapes only because it brings a second secret, its `--key`.

| Option | Why not |
| --- | --- |
| A second secret in the folder | It lies beside the key, and is copied wherever that is |
| Leave the label out of proofs | Receipts have it too, and the repeat needs one of them |
| A salt that members give out by a threshold function | Guesses would need the listeners, who could ration them. But a ration also refuses honest retries, and the members of an old night are gone |

So it stays, as a stated limit.

## The root

| Question | Chosen | What lost |
| --- | --- | --- |
| Where is it signed? | As a statement of its own, in the message that has the verdict's signature | In the verdict: a filer would see the outcome's digest, and could test guesses at a small result. At the seal: the night may still be abandoned |
| Which leaves? | One for each key in the register | Only those that filed: proving an absence then shows the neighbours' keys. A sparse tree needs 256 levels or a library, and a newcomer would still not know who may ask |
| Whence the salts? | The banks' headers, which no certificate shows | The session's context, which filers know. The base's z, which changes if it is folded again after the seal |
| Which tree? | The blobs' own, moved to `base` | A crate would have been a second tree in the project |
| How does a member know which roots it lacks? | The lasting state lists each name with its signers' roster | Asking peers for their lists: a liar lists junk, and the wait needs a bound. The store of banks' records: it cannot tell that a record is missing |
| Who may ask a listener? | One saved set of every key that a register has had | Reading old registers, as before. Answering strangers shows the internet which nights were cancelled |

A register of 65,536 has paths of 16 digests. Its leaves take 2 MB if nobody files, and under 8 MB if all do. They are kept for good. A listener reads one ended night at a time, so old questions take
one worker at most from tonight's uploads.

**A cancelled night was the hard case.** Our first plan gave it the register's leaves too. But a night can open after every approver has withdrawn and erased its terms. Nobody could then build the tree,
and the epoch, which waits for the signed ending, would never close. So its leaves are only the keys with a receipt, which the ledger has. One gap stays: a filer that has no receipt for a cancelled
night, and is in no other register, is a stranger to a member that joined since. It is told "not yet" there.

An abandoned verdict had a request of its own. It now shares the result's, so one rule signs both verdicts and both roots.

## The filer

A repeat believes a receipt that it has not just earned only once it has asked every listener. We thought of stopping at t+1 answers. But an honest one among them may lag, and the list is short.
The price is 15 s for a repeat beside a hung listener. A first filing does not pay that: it asks the next listener too after a second.

Taking whichever listener answers first was a wrong guess. A quick liar that claims to have the packet then wins every round against honest listeners that are over a second away.
So a listener that has had the packet in vain waits until all others have had their turn.

A newcomer has the seats but not the terms, which a folder needs to read its figures. If neither has them, the filer gets its proof, and exit 1 if that has its revision. At first it got `taken`, which is false of a true repeat. Handing old terms to newcomers would show them
catalogues from before their time.
