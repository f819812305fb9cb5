# A refused `schedule clear` ended an order all the same

**Found by** a model acting as a tester, on real processes.

**How it showed.** A bank with two orders restored a backup that had one, and at once ran `schedule clear`. It was told to name a prefix, but the first order had ended.

**Cause.** A node that had not caught up took its disk's only order for the bank's only one.

**Fix.** It takes no default until it has caught up.

**Tests.** `test_a_node_that_is_catching_up_guesses_no_order_to_clear`.
