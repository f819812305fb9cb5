# A bank gets no newer result while the only holder of an older one is down

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it shows.** A bank misses a night and a change of roster. Another member loses its disk, and the last holder is down. The bank runs new nights, and shows none of their results.
- **Cause.** Results keep their order, and only an old roster's own members hold its results.
- **What was tried.** A timer ended the wait, and [broke the order](rosters-absentee-loses-results-in-steps.md): to the waiting node, a holder that is down looks like one that will never answer.
- **Why no fix is possible there.** The node must show the newer result first, or wait. It cannot know that the older is lost, so the first breaks the order of results. A fault may cost time, and never a right answer.
- **Why more copies would not end it.** For a bank that missed the night, it takes more than t faults at once. While 2t+1 of the night's members stay, t+1 of them have its result, and no change goes below that while one of them lacks it. So each of those must be down, lying,
  or without the result after a lost disk, which counts as a fault until it has caught up. Once fewer remain, a bank that loses its disk can need a single holder. Encrypted copies at newcomers would take more faults to exhaust, and leave the same choice then.
- **Way out.** Start the holder, or replace it.
- **Test.** `test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back`, expected to fail.
