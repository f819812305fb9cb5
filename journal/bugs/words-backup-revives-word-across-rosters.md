# After a change of roster, a backup cast a vote or an approval that its bank had taken back

> Outdated by [decisions](../decisions.md).

A model acting as a tester of this round's fixes found both. A second one also found the approval.

**How it showed.** A bank voted to cancel a night, was backed up, and took the vote back. The roster changed, and all four got receipts. Once restored, the bank voted again, and two others
were enough to cancel the night. That was a regression, as the last release carried no votes to cancel. In the same way a withdrawn approval came back, if the bank was down at the change.

**Cause.** A restored node passes through the old roster without its log, and carried whatever its disk said. The new ledger starts with no words, so it could not contradict them.

**Fix.** An engine that has not caught up since its start carries nothing, and ends the words that earlier rosters left. Two smaller gaps were found by reading, and have no test of their own:

- A node may catch up after the change has closed the open sessions, whose stances are then gone. So an approval that takes a vote back is now a numbered word, which outlasts the session.
- A backup may date from between two rosters. So a desk takes nothing over if the new log has any word of its bank's, where it compared them name by name.

**Tests.** `a_backup_does_not_cast_a_vote_to_cancel_that_was_taken_back_before_a_change` and `a_backup_carries_no_approval_over_a_change_that_came_before_the_restore`.
Four tests expected approvals from a node that was down or restored, and now expect none.

**What was not built.** Carrying a vote's count would not help a bank that was away. Each bank's last serial in the transfer would tell a backup from a disk that was only off, and so remove the first cost below. There was no time for a new signed statement.

**Cost.** A bank whose node was down at a change approves and votes again by hand, unless a standing order does it. A backup from before a vote was taken back loses that night's approval and its unreceipted figures.

**Since then** the transfer has each bank's last words, which [removes the first cost](words-lost-by-a-node-that-missed-the-change.md).
