# A vote to extend a late night sealed it at once, and shut the voter out

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** Two banks had voted for a time that then passed. The fourth asked for an hour more, and that vote sealed the night before it could file.
- **Cause.** Votes to extend never expire, so it completed a quorum for the old time. An extension ended the lateness unless more than t had asked for longer.
- **Fix.** A late night stays late through any extension. The status calls it late only once the cut-off in force has come.
- **Test.** `a_vote_that_completes_a_quorum_of_aged_extensions_does_not_shut_its_author_out`.
- **Cost.** If a book is missing and the quorum's came just before the new cut-off, the night waits up to five minutes more.
