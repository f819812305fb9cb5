# After a lost disk, `receipt` exited 0 with no receipt

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It saved the result's certificate, although the receipt came back a moment later.
- **Cause.** The node did not tell a receipt that is on its way from one that is lost.
- **Fix.** `GET …/book` has `awaits_receipt`, and the command exits 3 while that is set.
- **Test.** `a_receipt_is_not_called_lost_while_it_may_come`.
