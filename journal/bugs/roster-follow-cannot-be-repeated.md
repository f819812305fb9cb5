# `roster follow` exited 4 if the node had followed already

- **Found by** a model that read that test's change.
- **How it showed.** A test failed when a peer told the node first.
- **Cause.** That state was a refusal.
- **Fix.** It is a success.
- **Tests.** `test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back`.
