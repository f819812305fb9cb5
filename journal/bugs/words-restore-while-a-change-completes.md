# A restore while a change of roster completed lost the bank's votes

> Outdated by [decisions](../decisions.md).

- **Found by** a model, by reading.
- **How it showed.** A bank voted to cancel one night and to extend another. A successor was chosen while a sealed night was still running, and the bank was restored from a backup with both approvals. Neither vote stood under the new roster.
- **Cause.** The choice drops the open sessions, and keeps their votes beside the bank's words. A restored node read those only if its last word on the name was outdated. A vote has no number of its own, so it was not. The node then carried only what its disk had.
- **Fix.** When it has caught up, a node also takes up the votes on dropped sessions on which it has said no more than the log has.
- **What lost.** To do so on every turn. A running node has all its votes, and could take up one that it was just taking back.
- **Tests.** `votes_outlast_a_restore_while_a_change_completes`.
- **Cost.** None.
