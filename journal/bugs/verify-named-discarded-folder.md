# `verify --chain` failed on a discarded night's own folder

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It exited 2, and called the folder's receipt no result.
- **Cause.** A night's folder was known only by its evidence.
- **Fix.** It is known by its certificate too.
- **Tests.** `test_the_folder_of_a_cancelled_night_breaks_no_chain`.
