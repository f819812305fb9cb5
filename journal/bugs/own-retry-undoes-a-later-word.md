# A command's own retry undid the `approve` or `cancel` that followed it

> Outdated by [decisions](../decisions.md).

**Found by** a model acting as a tester, on real processes.

**How it showed.** While a node caught up, a job ran `approve`, and two seconds later the operator ran `approve` with other limits, or `cancel`. Both exited 0, and in 3 of 12 restarts the earlier word stood.

**Cause.** Each try of a waiting command took a new place in the order of arrival. Only books and `schedule set` heeded the age that the clients send.

**Fix.** Approvals, cancellations, `schedule clear` and both words on a roster now take the place of their first try.

**Test.** `the_retry_of_an_approval_or_a_cancel_undoes_no_later_word`.

**Cost.** The earlier command exits 4.
