# A confirmation set an order on terms that were not shown

**Found by** a model acting as a tester, on real processes.

**How it showed.** A request without `--currency` was made under USD. The order moved to EUR, and `confirm` then set the request in EUR.

**Cause.** The currency, the layout and the earlier terms were filled in after the confirmation.

**Fix.** The order is resolved first, and all of it is shown and bound. See [the design](../resolving-an-order.md).

**Test.** `test_a_confirmation_shows_and_binds_what_the_order_inherits`.

**Cost.** A request waits for its node to catch up before it is saved for the second person. One that waits across the change of version must be made again.
