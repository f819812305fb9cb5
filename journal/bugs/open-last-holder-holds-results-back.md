# A bank got no newer result while the only holder of an older one was down

- **Found by** a tester (a model), on real processes.
- **How it showed.** A bank missed a night and a change of roster. Another member lost its disk, and the last holder was down. The bank ran new nights, and showed none of their results.
- **Cause.** Results keep their order, and only an old roster's own members held its results.
- **Fix.** Every member holds [copies](../copies.md) once 2t or fewer of a night's contributors remain. With more than t faults the node can still have to wait, since a timer [broke the order](rosters-absentee-loses-results-in-steps.md).
- **Test.** `test_an_old_result_that_only_a_dead_member_has_holds_no_newer_one_back`.
