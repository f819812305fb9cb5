# A bank gets no newer result while the only holder of an older one is down

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it shows.** A bank misses a night and a change of roster. Another member loses its disk, and the last holder is down. The bank runs new nights, and shows none of their results.
- **Cause.** Results keep their order, and only an old roster's own members hold its results.
- **What was tried.** A timer ended the wait, and [broke the order](rosters-absentee-loses-results-in-steps.md): to the waiting node, a holder that is down looks like one that will never answer. To list the old result in its place and fetch it later takes its
  certificate, which only the holder has. So no rule at that node can give both order and progress. It would take more copies: newcomers would keep old results, encrypted for the members of their day. That was not built.
- **Way out.** Start the holder, or replace it.
- **Test.** `test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back`, expected to fail.
