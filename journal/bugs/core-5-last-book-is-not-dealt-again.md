# A bank's 64th book was not dealt again after a restart

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With one peer down, it stayed `dealing` until that peer returned.
- **Cause.** The dealer made its draft again only if the ledger would take another header, and the 64th was the last.
- **Fix.** It also deals again if the ledger's pending input is that very submission. Dealing again no longer drops the signatures that have come for the receipt.
- **Test.** `the_last_book_that_a_session_takes_is_dealt_again_after_a_restart`.
- **Cost.** None.
