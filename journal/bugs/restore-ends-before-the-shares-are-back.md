# The restore steps ended before the shares were back

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Three of four banks were restored in turn, each once the last one's `recover` and `status --wait` had exited 0. A night with four receipts could then only be abandoned.
- **Cause.** Both commands returned once the node took commands, some seconds before its shares were repaired.
- **Fix.** Both wait until it has caught up, and name what it lacks at a timeout. `status --wait --until active` is the old wait.
- **Test.** `test_receipted_books_outlast_restores_in_turn` and `test_a_restore_that_cannot_end_says_what_it_lacks`.
