# An order with an outdated table over `bank` made `schedule list` fail

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** After a member was replaced, no order was listed, and the status said nothing until the night was due.
- **Cause.** An order was described by its next session's preview, which fails for a job that is not admitted. Remarks were made only for sessions that were due.
- **Fix.** Such an order is listed with an `error`. The node checks each order once under each roster, and the status shows the refusal at once.
- **Test.** `test_an_outdated_table_over_the_banks_hides_no_order`, on real processes.
- **Cost.** Each order's job is compiled once more at a start, and when it is set.
