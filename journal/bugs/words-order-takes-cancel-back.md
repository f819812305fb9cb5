# At a change of roster, a standing order took a cancellation back

> Outdated by [decisions](../decisions.md).

A model acting as a tester of this round's fixes found it, with 100 to 200 ms of delay on each link.

**How it showed.** A bank cancelled a night and set its order again. After a change of roster the order approved the night, and it opened.

**Cause.** The order read the bank's cancellations from the ledger. A new ledger is empty, and the order was quicker than the carried withdrawal's trip through the log.

**Fix.** It reads them from the desk, which has the log's and the carried ones before it takes any command.

**Test.** The end of `an_order_that_is_set_again_says_that_it_passes_over_a_cancelled_night` changes the roster. Its links have no delay, so only the tester's script is known to lose the race without the fix.

**Cost.** None.
