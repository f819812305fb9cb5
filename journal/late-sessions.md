# Late sessions, and moving a cut-off

**Problem.** A session sealed at the first commit with a quorum of votes and a quorum of books. When a common feed is late, the votes
come first, so the book that completes the quorum seals the night. In a trial as a consortium would run it, the next bank was seconds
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

**Left.** An extension cannot be taken back, and the session does not seal early when all have filed: a bank may still be correcting.
The certificate names the cut-off of the terms, since the types that banks keep signatures on never change.
