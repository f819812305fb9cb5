# A node that was down at a change of roster carried no approval or cancellation over

> Outdated by [decisions](../decisions.md).

- **Found by** the model that fixed [the opposite bug](words-backup-revives-word-across-rosters.md), as that fix's cost. It had narrowed a promise.
- **How it showed.** The bank had to approve its open nights again by hand. An order that was restored or set again approved a night that the bank had cancelled.
- **Cause.** Such a node never reads the old log again, so nothing told it whether its disk was a backup.
- **Fix.** The transfer has, for each bank, the number of its last word on each free name and whether it cancels that name. The node carries what is as new on its disk. Orders also pass over each name that a transfer lists as cancelled by their bank, which covers a disk that never knew the name.
- **What lost.** One number for each bank would miss a vote to cancel an open night, which has no number. Fixing the words at the choice would miss a withdrawal while the sealed nights finish, so they are fixed when the last of those has ended.
- **Tests.** `an_approval_crosses_two_changes_that_its_bank_missed` and `more_open_nights_cross_a_change_than_may_await_a_quorum`, both back in their first form, `a_vote_to_cancel_crosses_a_change_that_its_bank_missed_although_the_backup_lacks_it` and `an_order_takes_no_cancellation_back_after_a_missed_change`.
- **Cost.** A larger transfer, signed one trip through the log later, and 25,000 sessions for a roster in place of 40,000. Only a bank's 48 newest words cross a change that it misses. A word in the seconds between the last night's end and the switch is lost with its disk, like one that never reached the log.
