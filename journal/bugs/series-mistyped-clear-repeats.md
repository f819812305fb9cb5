# The repeat of a mistyped `schedule clear` exited 0

**Found by** a tester (a model), on real processes.

**How it showed.** The first had timed out, and the order still stood.

**Cause.** Its own pending ending passed for an order.

**Fix.** Only orders count in that check.

**Test.** `test_a_mistyped_clear_fails_also_when_it_is_repeated`.
