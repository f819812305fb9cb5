# A node that missed the end of a night denied for a moment that its book counted

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Just after a pause, `GET …/book` said that the bank had no accepted book.
- **Cause.** Whether the session was live came from an older view than the accepted input. The ledger had dropped the session in between, and the result was not fetched yet.
- **Fix.** One query gives both. Without the session or its result, the answer is 503.
- **Test.** `a_node_that_missed_the_end_of_a_night_never_denies_its_book`.
- **Cost.** None.
