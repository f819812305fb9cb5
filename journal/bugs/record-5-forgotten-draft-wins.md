# After a restore, a forgotten draft replaced the book that followed it

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A mistaken draft was pending when the node was restored. The bank submitted its earlier figures, was told that version 1 is accepted, and the draft then completed and counted.
- **Cause.** A repeat was recognised by the disk's newest entry and the ledger's accepted input. The pending input was not looked at.
- **Fix.** A book is a repeat only if its submission is the last word in the log too, and the ledger has no other input of the bank's. The restored node also retracts the pending input.
- **Test.** `a_forgotten_draft_does_not_outlast_the_book_that_follows_it`.
- **Cost.** One more dealing after such a restore.
