# Two votes to cancel and a new key withdrew a book from a night that then ran

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A job filed in a late night just as a change of roster took effect. It exited 4, and the night was certified without its book.
- **Cause.** A night that the change carries is unopened for a moment. The node took it for one that t+1 votes to cancel keep from opening.
- **Fix.** It withdraws no book from a carried night.
- **Test.** `test_votes_that_cancel_no_open_night_withdraw_no_book_at_a_change_of_roster`. It tries five times, since it cannot hold that moment.
