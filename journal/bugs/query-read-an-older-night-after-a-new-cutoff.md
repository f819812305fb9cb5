# After a new cut-off, a query read an older night in place of a missed one

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** An outage cost Wednesday's night, and the banks then moved the cut-off. The next query was certified with Tuesday's figures and no warning.

**Cause.** Only the order knows of a night that nobody approved, and any change of its cut-off or days made it forget all before that moment.

**Fix.** It was known issue 301, since a fix inside each node made banks approve different terms. In release 8 each bank tells the ledger of the nights that its order has missed, and the word of more than t counts for all. [The options](../nights-keep-their-own.md).

**Tests.** `test_a_query_reads_no_older_night_in_place_of_one_that_was_missed_under_another_cutoff` and `test_banks_with_different_pasts_agree_on_a_night_that_was_missed`.

**Cost.** One decision from each bank for each missed night, and none for a night that opens in time.
