# The switch from 0.4.0 misjudged a bank's `--until-agreed`

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The first bank to name new terms was absent from each night after the switch, with no word beforehand.
- **Cause.** 0.4.0 does not record whether an order's terms have had their quorum and been left. The switch must assume so, or that bank could file under terms that it has left. A first fix spared it if too few orders had a raised serial. But 0.4.0 raises that only for amendments, so it also spared banks that had left.
- **Fix.** Revisions say whether an order may have replaced another. `upgrade stage` refuses at a bank whose wait the switch would end, and gives the step.
- **Why the rest is a limit.** An order can be set after the staging. One bank goes from A to B, and the others end on A. Whether their first orders named A or B, 0.4.0 leaves the same orders: `release_5_leaves_the_same_orders_whether_or_not_a_quorum_has_come_back`. The bank must file under A in the one case, and must not in the other. Nor can t banks stop the switch.
- **Test.** `test_no_bank_stages_with_an_order_whose_wait_the_switch_would_end`.
