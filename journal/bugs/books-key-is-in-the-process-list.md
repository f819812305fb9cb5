# A book's key could be given only where every user reads it

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Another user read `--key` in the list of processes, and tested guesses at the book with it.
- **Cause.** The key and the control totals were only arguments.
- **Fix.** They can be given in the environment, and the manual says to.
- **Tests.** `test_a_books_key_and_totals_can_be_kept_out_of_the_list_of_processes`.
