# A disk that was lost during `schedule holidays` took the confirmed order with it

- **Found by** a tester (a model), on real processes.
- **How it showed.** After the restore, `recover` exited 4, and the terms, layout and earlier holidays were gone. On an uplink of 4 Mbit/s the window was five seconds.
- **Cause.** The vote for the changed order left at once, and its record followed. Once the ledger named the new order, the old record counted as spent.
- **Fix.** The engine keeps that vote back until a quorum has the new record, as peers keep back their acks of a book. The change is still saved and pending at once, so it behaves as before without a quorum. Waiting in the request would have lost that. Orders' records have a task of their own, so that no long report delays one. New long tables are still at risk until members have fetched them, since the ledger takes a deposit only for an order that it names. A whole record would cover that, but 100 banks that change a register's tables together would then put 16 GB on each member. So that stayed a known issue [until release 8](new-long-tables-lost-the-order.md). A repeat of the command leaves its tables on the node, and `recover` then brings the order back with its layout and holidays.
- **Test.** `test_a_disk_that_is_lost_during_a_change_of_an_order_keeps_the_order`.
- **Cost.** A changed order takes effect one transfer of its record later. The command already waited for both.
