# `publish` said that a replaced revision was in force

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It asked one honest member, which had been cut off for 30 s.
- **Cause.** The member answered from its own ledger, however old.
- **Fix.** A member draws a number, casts it as a vote, and answers only once its own ledger has that. Its ledger is then at least as new as any member's was when the request came. Version 0.6.1 counted the member's links instead. That was wrong for the six seconds in which a dead link looks alive, and for a member that is linked but behind, which was known issue 240.
- **Tests.** `test_a_member_that_is_cut_off_calls_no_publication_in_force` and `test_a_member_that_has_just_been_cut_off_calls_no_publication_in_force`.
- **Cost.** `publish` and `schedule review` take a round of the log more at each step, and wait while no quorum is up. A listener takes a publication at once, and holds only its answer back. Holding the publication back lost, since a publisher that gave up was then told that the listener was silent. A publisher sends again after 30 seconds without an outcome, so a round must be shorter than that. `publisher status` still gives a member's own view.
