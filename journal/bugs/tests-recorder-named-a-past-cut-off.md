# The history check blamed the node for two mistakes of its own

- **Found by** a check with 17 members and power losses.
- **How it showed.** A bank that had been down voted to extend a night to a time that had passed. Its node refused, and the checker called that a breach. In another run no filer got a receipt.
- **Cause.** The recorder worked the time out from the plan alone. The other plan had filers, and no night at the level that they file for.
- **Fix.** The recorder takes `invalid` as a refused vote, but only if the time that it named has passed. `new` refuses a plan whose filers have no night.
- **Tests.** The same runs. Neither has a test of its own.
- **Cost.** None.
