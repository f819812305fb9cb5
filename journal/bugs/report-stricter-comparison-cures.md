# A net at its limit was `cured` by a change from `>=` to `>`

**Found by** a tester (a model).

**How it showed.** The same books and limits gave `cured`.

**Cause.** Both comparisons passed for the same threshold.

**Fix.** Two nights are comparable only if they compare alike.

**Test.** `test_a_net_at_its_limit_is_not_cured_by_a_stricter_comparison`.
