# Nodes that unstaged during the test run still voted for the switch

**Found by** a model acting as a tester, on real processes. All four banks called the upgrade off while its test run lasted. The old release ended all the same, all were `outdated`, and no night opened.

**Cause.** The node told the ledger `Passed` as soon as it was back. The end of its staging followed up to a second later, after the choice.

**Fix.** `Passed` is told only while the very release is staged and checked, and only of a file that stayed the same through the run. A node that will not follow says `Interrupted`, since silence would hold later nights back for half an hour.

**Test.** `test_a_binary_that_is_dropped_during_its_test_run_has_not_passed`.

**Cost.** A bug-fix build that is installed during the run fails it at that bank.
