# An order passed over a cancelled night while every tool said that it would approve it

> Outdated by [decisions](../decisions.md).

A model acting as a tester of this round's fixes found it. It was a regression.

**How it showed.** A bank cancelled tonight's night and set its order again. `schedule set`, `status` and `submit` all said that the order would take tonight. It never did.

**Cause.** Only the code that approves read the bank's cancellations. The messages knew only the order's own list, which `schedule set` forgets.

**Fix.** The next night, the preview and the missing night all pass over what the bank has cancelled. A refusal says so, and names `approve` as the way back.

**Test.** `an_order_that_is_set_again_says_that_it_passes_over_a_cancelled_night`.

**Cost.** Setting an order again used to bring a cancelled night back, and the API's manual still said so. That now takes `approve`.
