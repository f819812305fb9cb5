# `approve` said that it had taken back a vote to cancel which the log still had

> Outdated by [decisions](../decisions.md).

- **Found by** a model, by reading.
- **How it showed.** Without a quorum, `approve` after `cancel` exited 0. The vote still stood in the log. If the disk was then lost, the restored node kept it, under the next roster too.
- **Cause.** The answer came once the approval was on one disk.
- **Fix.** Such an approval is answered once the log has it, or the transfer if that is already fixed. Otherwise it is `unavailable` after 10 s, and stays saved. Its retry waits likewise, also under the next roster.
- **What lost.** To cast no vote that only a transfer has. That is [an earlier bug](words-backup-lacks-a-cancelled-night.md).
- **What is left.** Every other approval and vote is still confirmed from the disk, so that it needs no quorum. One that never reaches the log is lost with that disk, as the manual says.
- **Tests.** `a_vote_to_cancel_is_said_to_be_taken_back_only_once_the_log_has_that`.
- **Cost.** Such an `approve` takes one trip through the log, and exits 3 without a quorum. So does one after a withdrawal.
