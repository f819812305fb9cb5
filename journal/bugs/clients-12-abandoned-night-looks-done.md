# An abandoned night looked done

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `result --wait --out` exited 0, and left last night's tables beside the new certificate. `receipt` said that the book was accepted and counted.
- **Cause.** The command took an abandonment for success, and never looked at the folder. The node read the certificate's inputs without regard to its verdict.
- **Fix.** Both clients remove the files of any other night, as that night's evidence names them, save what there is, and fail. That covers a cancelled night, and saves the certificate of a discarded one, which neither client could before. The node refuses an abandoned night's book, proof and repeats as `closed`.
- **Test.** `an_abandoned_night_is_saved_and_keeps_the_chain_whole`, `test_a_folder_keeps_no_file_of_another_night`.
- **Tried and dropped.** Removing every CSV file in the folder could take the user's own.
- **Cost.** A script that saves every night for `verify --chain` must allow exit 4.
