# `recover` never ended, and skipped the old nights, if an order's long tables were lost

- **Found by** a tester (a model), on real processes.
- **How it showed.** A disk was lost before any member had fetched an order's new catalogue. `recover` waited without end, and no positions or proofs of older nights came back.
- **Cause.** The node always answered that the tables were yet to come, and orders are put back before the old nights. It also waited for the tables of a cleared order.
- **Fix.** The node refuses the order if the ledger shows no other holder and no series that uses those tables, and `recover` then says to set it again. An order whose tables are on their way is put behind all other records. The node answers within five seconds, so that a timeout names the cause.
- **Test.** `test_an_order_whose_tables_no_member_has_is_named_after_all_else_is_back`.
- **Cost.** An order with long tables may come back after the old nights.
