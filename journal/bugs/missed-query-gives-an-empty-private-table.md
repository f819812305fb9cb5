# A bank that was down during a query got an empty private table

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The result called the bank counted, and its table of breaches had only a header. `result` exited 0, so a job saw no breach.
- **Cause.** A query's statuses are its nights'. Nothing looked at whether the bank had dealt pads to the query itself.
- **Fix.** The certificate says whose pads counted, also for a result of 0.4.0. Without them the node refuses the private tables, and the summary and the report warn. The night is still kept, so the query can be asked again.
  No query can wait for every member, as t may be dead. Rows for an absent bank would need a pad lot for each bank, as readers have, which is n times their cost in every query. That is not built.
- **Tests.** `test_a_bank_that_missed_a_query_is_refused_its_rows_and_asks_again`.
- **Cost.** At such a bank `result --json` and `--out` exit 4. The latter saves all else first.
