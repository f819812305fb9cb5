# In an outage, `schedule clear` waited 20 s for each `schedule set` before it

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** 43 s behind two, where it had taken none.
- **Cause.** The [turns of requests](stopped-approval-overtakes-cancel.md) were held while a change waited for the log.
- **Fix.** A turn is held only until the change is saved. Changes of holidays, which the same turns had made refuse each other, share theirs.
- **Tests.** `clearing_an_order_does_not_wait_for_a_change_that_lacks_its_quorum`.
- **Cost.** None.
