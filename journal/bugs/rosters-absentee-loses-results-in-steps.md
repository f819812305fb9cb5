# A bank that was away for several changes got an old result after a newer one, or never

> **Since then.** [Copies](../copies.md) have taken the place of that wait, as long as they fit.

- **Found by** a model acting as a tester of this round's fixes. It is [record/12](record-12-old-result-after-a-newer-one.md) in two steps.
- **How it showed.** A bank missed a night and two replacements. It returned while the last holder was down, and after a minute listed a newer result first.
- **Cause.** 2t+1 members had to stay in each change, but not across changes. Below that a timer ended the wait.
- **Fix.** The timer is gone: a node waits while any member may have the result. And members say in the log when they have caught up. A change that would leave fewer than 2t+1 of an old roster waits for those of them that have not.
- **A trap.** A member that waits for a dead holder would block that holder's replacement. So its own approval of a roster also ends the wait for it.
- **Tests.** `no_change_takes_away_the_holders_of_a_result_that_an_absent_member_lacks` and `newer_results_wait_while_an_honest_member_may_have_an_older_one`, which now tries every number of remaining members. The tester's script stops at the second change, which names the absent bank and waits.
- **Cost.** A new vote. A dead or lying founder must be replaced before further founders can be. [A dead last holder](open-last-holder-holds-results-back.md) now holds newer results back after any number of changes.
  A bank that loses its disk after all its old peers have left has only its own backups of their nights.
