# A restored follower that gave no job got the one that it had replaced

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The bank set its order again while its restored node was still joining. The new order had the backup's disclosure level, which the bank had given up.
- **Cause.** The job was read before the node knew the log's word on the order.
- **Fix.** An order's job is `unavailable` until the node is active, and last night's until it has the latest result.
- **Test.** `a_restored_follower_that_gives_no_job_does_not_get_the_one_that_it_had_replaced`.
- **Cost.** None.
