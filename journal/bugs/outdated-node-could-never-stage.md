# A node that missed the switch could never stage if its order failed the check

- **Found by** a tester (a model), on real processes.
- **How it showed.** `upgrade stage` said to mend the order, and `schedule set` said to stage the release.
- **Cause.** The probe refused faults of orders that only a running ledger can mend, also when the old ledger had ended.
- **Fix.** Once the folder proves the switch, those faults are advice. The bank mends the order under the new release.
- **Test.** `test_a_node_that_missed_the_switch_stages_although_its_order_is_faulty`.
- **Cost.** None.
