# An `approve` that was stopped with Ctrl-C undid the `cancel` that followed it

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester.
- **How it showed.** With 200,000 cells, the approval took effect after the withdrawal had been confirmed, and the night opened on it. `schedule set` overtook `schedule clear` alike.
- **Cause.** A change runs on after its client has gone, and took effect when its reading ended. Only books had been given a place by their arrival.
- **Fix.** Each request is numbered as it comes. One on a session, an order or the next roster is refused if a later one has spoken on that. We did not drop requests whose client has gone, as a proxy can hide that.
- **Tests.** `a_slow_approval_or_order_does_not_undo_the_word_that_came_after_it`.
- **Cost.** Of two approvals of one name that race, the first may get a `conflict`.
