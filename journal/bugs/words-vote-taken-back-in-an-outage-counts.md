# A vote that was taken back during an outage still ended the night

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank that was cut off ran `cancel` and then `approve`, and both exited 0. Two others voted later. When its link was back, the night was cancelled. `abandon --withdraw` had the same fault.
- **Cause.** The vote was already in a block that the node had signed. The log ordered it before its withdrawal, and saw a quorum in between.
- **Fix.** A signed block cannot be recalled, so the vote can still count. But the bank is no longer told otherwise. [Like such an approval](words-taking-back-was-confirmed-too-soon.md), a withdrawal is answered only once the log has it. If the night has ended meanwhile, both are refused.
- **Tests.** `test_a_vote_to_abandon_is_said_to_be_withdrawn_only_once_the_log_has_that` and `a_vote_to_cancel_is_said_to_be_taken_back_only_once_the_log_has_that`.
- **Cost.** `abandon --withdraw` takes one trip through the log, and exits 3 without a quorum.
