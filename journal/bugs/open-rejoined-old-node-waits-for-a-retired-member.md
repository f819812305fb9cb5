# The old node of a bank that joined again catches up for ever once another old member has retired

- **Found by** a model acting as a tester. It is a case that [the fix for leavers](rosters-leavers-that-got-no-results.md) missed.
- **How it shows.** A bank files and goes down, and is removed and added again. Another member is removed and switches off. The bank's old node then refuses `latest` as "catching up" for good, and keeps its figures on its disk.
- **Cause.** Its history ends at the roster that dropped it, so it counts the retired member as a source. It gives up only when every source has said that it has nothing.
- **Why it is open.** There was no time, and no fix was tried in code. A timer or a count of refusals would also make an ordinary leaver give up a result whose only holder is down.
  The members would have to say "this key is served no more", as distinct from "I lack it", and t+1 such answers would end the wait. That is a new answer in the protocol.
- **Way out.** Stop the old node, save the results that it has, and erase its `data/`.
- **Test.** `test_the_old_node_of_a_bank_that_rejoined_waits_for_no_retired_member`, expected to fail.
