# `receipt` exited 4 for a book whose receipt was still to come

- **Found by** CI, on a machine under heavy load.
- **How it showed.** `test_a_node_that_runs_for_half_a_second_at_a_time_takes_a_book` asked a moment early, and got exit 4 with "revision 1 has no receipt yet".
- **Cause.** The command and Python gave every missing receipt as a refusal.
- **Fix.** While a book is being dealt they exit 3, or raise `NotYetError`.
- **Test.** `test_a_receipt_that_is_still_to_come_is_not_denied`.
