# `publish` said that a replaced revision was in force

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It asked one honest member, which had been cut off for 30 s.
- **Cause.** The member answered from its own ledger, however old.
- **Fix.** A member that has no links to a quorum takes no publication, and tells its own bank no outcome. It takes about six seconds to see that a link is down, and in that time it can still be wrong.
- **Tests.** `test_a_member_that_is_cut_off_calls_no_publication_in_force`.
- **Cost.** A repeat of `publish` waits while no quorum is up. `publisher status` still gives such a member's own view.
