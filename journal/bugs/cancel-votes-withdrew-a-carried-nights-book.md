# Votes to cancel withdrew a book from a night that then ran

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Two of four banks had voted to cancel an open night that was past its cut-off. A job filed just as the roster changed, and exited 4 with its book withdrawn. The night opened again two seconds later, and was certified without that bank.
- **Cause.** After a switch, a night is unopened for a moment. The node then counted every `cancel` as a bank that keeps it from opening, although a vote on an open night leaves the bank's approval.
- **Fix.** Only banks that do not stand by the proposal count. The ledger carries a night by the same measure.
- **Tests.** `votes_to_cancel_an_open_night_withdraw_no_book_before_it_opens_again`.
