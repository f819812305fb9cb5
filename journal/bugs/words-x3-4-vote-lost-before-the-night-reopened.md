# A carried vote was lost with a disk that went before its night had opened again

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank voted to cancel an open night. The roster changed while another approver was down, and the bank lost its disk. The night opened again on its carried approval, and two more votes did not end it.
- **Cause.** The carried approval went into the new log at once, but the votes waited for the session to open. The restored node took that approval for a later word, and dropped the transfer's votes on every name. A second change lost them too.
- **Fix.** An approval brings the bank's standing votes on that night into the log, in the same vote. The ledger keeps them where it keeps those of dropped sessions, so a restored node learns them and the next transfer has them.
  A word in the new log now outdates only the carried words on its own name.
- **What lost.** To mark a carried approval by the number 0, and let the transfer's votes stand beside it. That would cast a vote again that the bank had taken back too late for the transfer.
- **Tests.** `votes_outlast_a_disk_that_is_lost_after_a_change_and_before_their_nights_open_again`, `a_word_on_one_night_outdates_no_vote_on_another`, and for the ledger's bound `the_ledger_keeps_the_votes_that_come_with_an_approval_only_while_it_keeps_that_word`.
- **Cost.** One more kind of vote. The ledger drops such votes with their word, once the bank has 32 newer ones that approve nothing in the ledger.
