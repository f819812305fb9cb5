# After a new cut-off, a query read an older night in place of a missed one

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** An outage cost Wednesday's night, and the banks then moved the cut-off. The next query was certified with Tuesday's figures and no warning.

**Cause.** Only the order knows of a night that nobody approved, and any change of its cut-off or days made it forget all before that moment.

**Fix.** An order keeps the past nights that the order before it had under the same names, if their cut-offs had passed. The rule for past holidays was a case of this one. An order that is cleared first, or whose nights get other times in their names, still starts afresh.

**Test.** `test_a_query_reads_no_older_night_in_place_of_one_that_was_missed_under_another_cutoff`, and `a_missed_night_stays_missed_under_a_new_cutoff_and_no_other_becomes_so`.
