# A member that is restored with an old `roster.json` is told that it has left

- **Found by** a model acting as tester, on real processes.
- **How it shows.** A whole folder from before three rotations is put back, with today's key. `status` says that the bank has left, and `recover` does not end.
- **Cause.** The node follows one roster at a time, and stops at the first whose key it lacks.
- **Fix.** None, so **it is open.** Having such a node go on to a later roster whose key it holds was tried. The test still failed, and we did not trace why.
- **Test.** `test_a_whole_folder_from_before_several_rotations_serves_again`, which is expected to fail.
