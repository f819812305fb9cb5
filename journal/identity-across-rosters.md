# A session and a book keep their identity

> The carried words, recalls and postponement that this describes were replaced by [epochs](epochs.md).

> **Since then.** The transfer now [lists the used names](bugs/record-13-cancelled-name-reopens.md), and recalls serve only for those from before an upgrade.
> [No timer](bugs/rosters-absentee-loses-results-in-steps.md) ends the wait for an earlier roster's results.

Real nodes under handovers and restores showed a bank the wrong book's positions, a void receipt, and `closed` for a book that counted.
There were two causes. The node knew a book by its session's name and its version, and both repeat. And only names with a result outlived a roster.

## Books

The certificate, or the ledger before it, names the digest of each bank's input, and the archive already had what opens that input's
commitment. So one module asks which input counts, and checks figures against it. The report, `receipt`, the proof and a repeated
`submit` all go through it, and no stored table changed its layout. The opening is now saved when the book is dealt, as a book can count without its receipt.

Archiving each submission's key was considered, for repeats after a handover. It is not needed for the book that counted, whose figures
identify it. A retry of an earlier draft gets `closed`, which is true of it.

## Names

| Option | Verdict |
| --- | --- |
| A digest of the ended names in the succession | Needs a new signed type, a migration of every stored term, and a fetch that approvals must wait for |
| Ask the old roster's members, and believe t+1 | May never finish if few remain, so it needs a timeout, and a wiped node must ask about every roster |
| Recall the names in the new log, on the word of t+1 | Built. Nothing waits for it, snapshots carry it, and each roster passes all names on |

A member that saw the ending refuses the name at once, so no quorum can open it meanwhile. One that did not approves it again, and drops
that when the ledger takes the name. If t or fewer witnesses remain, only they refuse it. The price is that a new member sees those names.

## The order of results

Newer results were held back for 20 s, and only a whole result restarted that wait. A result of 200,000 cells took 50 s at 1 Mbit/s.
Waiting until every old member has answered would let one dead member stop all later deliveries. So peers now say how many results
they have. While more than t may have the next one, an honest one does, and the node waits. With t or fewer, it waits while bytes arrive. A liar
must send a MiB a minute to keep that up, and a document has at most 256. With none, the roster is given up, which frees a rotated key.

The old rule passed over a discarded result only if more than t members remained to say so. That protected nothing: a sole holder that lies can
withhold the result anyway.
