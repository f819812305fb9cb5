# Late sessions, and moving a cut-off

**Problem.** A session sealed at the first commit with a quorum of votes and a quorum of books. When a common feed is late, the votes
come first, so the book that completes the quorum seals the night. In a model's trial on real nodes, the next bank was seconds
behind and got `closed`. At 100 banks that shuts out 33. The only way to move a cut-off was to cancel, rename and file again.

**What was built.** The ledger marks a timed session late if the quorum of votes comes in an earlier commit than the quorum of books.
It then waits for every member's book, or for a quorum of a second vote, cast five minutes after the quorum of books.

| Simulator, 7 banks, cut-off at 30 s, books 20 s apart from 60 s | Sealed at | Counted |
| --- | --- | --- |
| The old rule (calculated) | 140 s | 5 |
| All up | 180 s, with the last book | 7 |
| One dead, and all others restarted at 150 s | 450 s | 6 |

**Choices.**

- *Holding the first vote back until a member has seen a quorum of books* needs no new vote. But a punctual night could not be told
  from a late one in the ledger, and each bank would decide by its own view. The mark costs a punctual night nothing.
- *The mark stays if a vote is withdrawn.* Otherwise a liar whose vote completes the quorum could withdraw it, let the books come, and
  cast it again: the session would count as punctual.
- *The five minutes start again after a restart.* Saving the moment would need the wall clock. Waiting longer shuts nobody out.
- *Every vote on a cut-off names it.* Clearing the set at an extension is not enough, as a vote that is on its way would be ordered after
  it. A count of extensions would do as well, but the time is already there and only rises.
- *A vote to extend is for "this time or any earlier".* Requiring equal times would leave banks that typed 23:00 and 23:30 with no
  quorum, and with the old cut-off. The ledger keeps one time for each member, and moves to the least when a quorum has one. So a vote costs
  the ledger no sorting, and t liars cannot move the cut-off past an honest member's wish.

**Found by a model's review.**

- *Liars could end the wait through an extension.* Once t+1 honest members had asked for more time, t liars could complete the quorum
  with a time that had passed. That cleared the mark, so the session sealed at once with a quorum of books. The mark now stays if
  more than t members asked for longer than was agreed. Keeping it always would call a night late whose banks all agreed on a new time.
- *A handover lost the extension of a night without a book*, which is the very night of a late feed. On four real nodes the night
  reopened under the new roster with its old cut-off, and was late 50 s before the agreed one. The handover now waits until the new
  cut-off. Carrying the extension over would not make it wait, but would need a new quorum of votes, to race with the votes to seal.
  Only a quorum can extend, so a liar gains no way to hold a handover up.
- *A bank that had asked for more time still counted as giving the night up*, if it had approved a roster. Its vote to extend now takes
  that back, until the time that it asked for.

**Left.** An extension cannot be taken back, and the session does not seal early when all have filed: a bank may still be correcting.
The certificate names the cut-off of the terms, since the types that banks keep signatures on never change.
