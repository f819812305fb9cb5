# `receipt` no longer gave the receipt of a night that an upgrade interrupted

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The second release gave it, and the third exited 4.
- **Cause.** `GET …/book` refused any session that was neither live nor delivered.
- **Fix.** It gives that receipt as `interrupted`, with `counts` false and a note that it binds nobody. Both clients save it.
- **Test.** `an_interrupted_night_keeps_its_receipt_which_binds_nobody`.
- **Cost.** None.
