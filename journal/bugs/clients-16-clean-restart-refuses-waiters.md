# A clean restart or a change of roster ended waiting clients with "approve it first"

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `result --wait`, `watch` and Python's `result()` exited 4 at a SIGTERM, and at every bank when the roster changed, for a night that went on.
- **Cause.** A roster that stops clears its service before its engine's status. In between, a missing session was taken for an unknown one. After a change of roster there was a second gap, until the approvals were given again.
- **Fix.** Without a service the answer is `unavailable`. The second gap went when approvals came to be carried into the next roster's desk.
- **Test.** `a_client_that_waits_for_an_unopened_night_is_told_to_come_again_at_a_stop`.
- **Cost.** None.
