# After a restart, the retry of an order undid a later `clear`

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, by reading.
- **How it showed.** An order was set and cleared, and the node restarted. A retry of the first request, with its true age, set the order again.
- **Cause.** [The order of requests](retry-of-an-order-undoes-a-clear.md) is kept in memory, and a new process took its empty list to mean that nothing had been said.
- **Fix.** A request on an order, a session or the next roster is refused if its first try came before the node began to listen.
- **Test.** `the_retry_of_an_order_undoes_no_clear_from_before_a_restart`. `the_retry_of_an_approval_or_a_cancel_undoes_no_later_word` claimed an age greater than its node's, and now waits that long first.
- **Cost.** A program that retries across a restart with `Tidewater-Age-Ms` gets `conflict`, even if nothing came between, and must send a new request.
