# After a new cut-off, a query read an older night in place of a missed one

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** An outage cost Wednesday's night, and the banks then moved the cut-off. The next query was certified with Tuesday's figures and no warning.

**Cause.** Only the order knows of a night that nobody approved, and any change of its cut-off or days made it forget all before that moment.

**Not fixed.** It is known issue 301. A fix inside each node made the two versions approve different terms, so that a roster with two of each opened nothing. It was undone, and the ledger must keep this in the next release. [The options](../nights-keep-their-own.md).

**Test.** `test_a_query_reads_no_older_night_in_place_of_one_that_was_missed_under_another_cutoff`.
