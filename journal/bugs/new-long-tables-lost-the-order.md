# A disk that was lost while an order's long tables changed took the confirmed order with it

- **Found by** a tester of 0.6.1 (a model), on real processes. It was known issue 270.
- **How it showed.** `schedule set --revision 2` gave a catalogue of 3 MB, and the disk went before any member had fetched it. `recover` exited 4, and revision 1 was gone too.
- **Cause.** The ledger took a deposit only for an order that it named already. So it named the new order, and dropped the old one's tables, before the new ones had left the disk.
- **Fix.** A bank deposits the tables of its next order while the last one stands, and its engine keeps the vote for the change back until a quorum has answered. A member answers by saving the tables, or by saying that it has no room.
- **Other ways.** Waiting for a quorum of holders alone would stop a bank for good wherever members lack the room for both tables, since no order approves while its change waits. Having `recover` go back to the old order would revive terms that the ledger has seen replaced. With a quorum of answers, t liars can delay nothing, and leave more than t honest holders if those have room.
- **What remains.** If honest members have no room for both tables, the change goes ahead as before. A bank's first order has no earlier one to lose.
- **Tests.** `test_an_order_outlasts_a_disk_that_is_lost_while_its_long_tables_change`, and `an_order_is_replaced_only_once_a_quorum_has_saved_its_new_tables_or_has_no_room` with the two after it.
- **Cost.** A change with new long tables takes effect one transfer later, which the command already waited for. Members hold both tables for that time, so a bank's deposits can reach 1.25 GiB. There is one new vote, and a new field in the lasting state.
