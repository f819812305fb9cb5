# The test of discarded results failed once in a hundred runs

- **Found by** the full checks, on a commit that had not touched it.
- **How it showed.** A restored node got a result that every member was thought to have discarded. In 1 of 65 traced runs, a bank had discarded its newest result and still held two older ones.
- **Cause.** The test was wrong. It waited for the newest result to go, and then turned the expiry off. A node puts a discard off while the ledger still has that session, which waits for its last member, so results need not go in order.
- **Fix.** The test waits for every result. We looked for harm in discards out of order, and found none: a node names the first result that it keeps from the place that it is asked about, and tries each discard again.
- **Tests.** `old_results_are_discarded_and_a_restored_node_gets_what_any_member_keeps` then passed 150 of 150 runs on a loaded machine. At one failure in a hundred, that alone is weak evidence.
- **Cost.** None.
