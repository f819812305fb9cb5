# A restore on a narrow link could have the stock made several times

- **Found by** a model acting as a tester, on real processes. [The usual trigger was fixed first](core-one-lost-disk-remakes-the-stock.md).
- **How it showed.** In the simulator, with a repair that is held up, one lost disk cost four new attempts.
- **Cause.** A new attempt drops every repair under way. The node still lacked its book's shares, so it logged its loss again, which tainted the new attempt.
- **Fix.** A node logs a loss only if it lacks something of the attempt. A new one does not bring a book's shares back.
- **Test.** `a_party_that_still_lacks_a_book_does_not_have_the_new_stock_made_again`. It replaces an expected failure which asked that the repair go on.
- **Tried and dropped.** Keeping repairs across attempts, with the owner giving up a stuck one. A holder that has lost a repair's masks to a dead dealer gets rid of that debt only by a new attempt. A liar's open repair would then keep it from catching up for the whole night.
- **Cost.** None. A lost disk can still cost [one new attempt](../../docs/internals/protocol-recovery.md#attempts), and the repair then begins again once.
