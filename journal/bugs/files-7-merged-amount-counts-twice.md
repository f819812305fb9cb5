# A merged amount counted once for each row

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Where the covered cell kept its value, 900 that was shown once counted as 1,800.00. A covered label won over the visible one.
- **Cause.** Of a covered cell and the merged copy in its place, the covered one stayed.
- **Fix.** Covered cells are dropped first, across as well as down.
- **Tests.** `a_value_that_a_merge_covers_is_not_read`.
- **Cost.** None.
