# A `cutoff` that the bank had withdrawn was cast again after a lost disk

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank's `cutoff` was carried over a change of roster, and the night awaited its quorum. During an outage the bank ran `cancel`, which drops that vote, approved again and restarted. Later it lost its disk. Two more `cutoff`s closed the night, without its book.
- **Cause.** Only the bank's last word, the approval, reached the log. The ledger kept a vote on the cut-off until it saw a withdrawal or other terms, and it saw neither. Since [an earlier fix](words-x3-4-vote-lost-before-the-night-reopened.md), a restored node reads such votes back.
- **Fix.** Each new word on a name ends the votes that the ledger kept on its cut-off, as it already ended a vote to cancel. An approval brings those that still stand.
- **Test.** `a_lost_disk_learns_only_the_cutoff_that_came_with_the_last_approval`.
- **Cost.** A node that approves anew without knowing of its bank's vote on the cut-off now ends that vote, and the bank must give it again. No format changes.
