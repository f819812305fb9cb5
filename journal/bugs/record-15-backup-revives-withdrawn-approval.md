# A restored backup cast a withdrawn approval again, and the withdrawn book counted

A model acting as a tester found it. Another found its converse: a bank that had lost its disk could not withdraw an approval that still counted.

**How it showed.** A bank approved a night, filed, was backed up, and ran `cancel`. Once restored, it approved again with no command, and dealt the book.

**Cause.** A withdrawal left no trace in the ledger. So the node took the missing approval for one that had yet to be ordered.

**Fix.** A bank numbers its approvals and withdrawals, and the ledger keeps its last on each name until the seal. Before a node takes a command or deals, it
gives way to any later word there. It drops the outdated approval with its figures, and declines the night if the word was a withdrawal.
The word must outlast the opening: other banks can open the night, and the backup would then deal its book without any vote.

Liars could fill the ledger with words. So it keeps 32 of each bank's on names that have not opened, besides its standing approvals, and refuses all that are older than one that it dropped.

**The same mistake elsewhere.** A standing order knew only from its own disk which night the bank had cancelled. Once restored or set again, it approved that night, and so took the
cancellation back. It now passes over every name that the ledger shows as cancelled by its bank: `an_order_that_is_older_than_a_cancellation_does_not_approve_that_night_again`.
A withdrawal is also said again under the next roster, or a backup from before it would carry the approval over.

**Tests.** `crates/sim/tests/nights/words.rs`, which also has replaced terms, a word that was dropped for room, and the empty disk.

**What was not built.** One counter for each bank would keep no names. But words would have to be ordered one by one, and a backup from before the approval could not learn which night to decline.

**Cost.** A bank that approves a night after it has opened now casts a vote too. A withdrawal that never reached the log is still lost with its disk.
