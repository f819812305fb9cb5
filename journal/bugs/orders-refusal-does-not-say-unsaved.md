# `schedule set` at a joining node did not say that it had saved nothing

- **Found by** a model that checked [an earlier find](orders-y1-1-manual-said-an-order-was-saved.md), which had no test.
- **How it showed.** The command exits 3 both when the order is saved and waits for the log, and when a joining node saves nothing. The second said only to try again.
- **Cause.** It shared its message with every other refusal of such a node. The command did not report success: that needs the order on the disk and in the log.
- **Fix.** The refusal says that the order was not saved.
- **What lost.** To save it all the same. A node that has not caught up does not know which of the bank's orders this one replaces.
- **Tests.** `a_node_that_is_joining_says_that_it_has_saved_no_order_and_a_confirmed_one_is_on_disk`.
- **Cost.** None.
