# `schedule set` took other terms than those that it had shown

**Found by** a model acting as a tester, on real processes.

**How it showed.** A joining bank read the summary of the level `groups`. The others moved to `cells`, and its yes set that.

**Cause.** The request named only the prefix, and was resolved again after the question. Python did the same, and its `approve` did not bind the terms that it had warned of.

**Fix.** A preview gives the order's digest, and the request names it. If it has moved, the command shows the new order and asks again. See [the design](../resolving-an-order.md).

**Test.** `test_an_order_is_set_only_on_the_terms_that_were_shown` and `test_python_warns_of_the_terms_that_it_sets`.

**Cost.** An order's tables are hashed twice more when it is set.
