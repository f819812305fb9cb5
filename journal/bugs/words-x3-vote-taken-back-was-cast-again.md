# A vote that was taken back just before a switch of roster was cast again after a lost disk

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, by reading. It then repeated on real processes at the first try.
- **How it showed.** A paused leaver kept a change at `certified`. A bank approved a night again, which takes its vote to cancel back, and lost its disk before the switch. The restored node cast the vote, and two more ended the night.
- **Cause.** The old roster went on taking words after the transfer's were fixed. Nobody reads its log again, and [a restored node trusts the transfer](words-backup-lacks-a-cancelled-night.md).
- **Fix.** From then until the switch, a node answers `unavailable` to an approval or a vote on a name of which its bank has spoken. A first word is still taken, as it takes nothing back.
- **Test.** `no_vote_is_taken_back_once_the_transfer_could_not_show_that`.
- **Cost.** Such a command must wait for the switch: usually a few round trips, or up to 30 s more for a leaver.
- **Limit.** A word that a node took earlier, and that was not ordered by then, is only on its disk until the new log has it. That is as for any word that never reached the log.
