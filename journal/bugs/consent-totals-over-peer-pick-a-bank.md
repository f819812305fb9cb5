# Two totals over `peer` showed a named bank's figure

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `sum(sum(swap(choice), peer) * sum(swap(owes), peer))` was approved with no warning, and showed what is owed to the bank that another had named.
- **Cause.** The rule knew that such a total picks among the banks' own figures, but not that it picks among other totals of its kind.
- **Fix.** Any product of two such totals needs consent. A comparison, a maximum and a square count as products, since a bank that adds to one peer's total tests that total.
- **Test.** `totals_over_peer_that_weight_each_other_need_consent`.
- **Cost.** An order for such a program approves no night until it is set again with `--allow-unaggregated`.
