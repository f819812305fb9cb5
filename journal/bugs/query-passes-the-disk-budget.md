# A query was sealed past the disk budget

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The disks held a query or another session, but not both. Banks filed for the other while the query was open. At its cut-off 235 MiB of a budget of 129 were in use, and two of four nodes stopped at each start.
- **Cause.** Only a book asked whether its session fits, and a query with no private output has none. The first sealed session runs whatever the budget.
- **Fix.** A query's seal waits as its pads would. Meanwhile it keeps no other session out.
- **Dropped.** To reserve its disk from its opening: an order's query would keep earlier nights from taking books for up to 12 hours. To withhold the votes: the other session may fill after they are cast.
- **Cost.** On such a disk the query waits for the other session's end, and is blank if its night expires first.
- **Test.** `a_query_is_sealed_only_once_the_budget_holds_it`.
