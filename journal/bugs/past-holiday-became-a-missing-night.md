# A past holiday became a missing night

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A publisher listed only the holidays still to come. The daily query then read the last holiday as a missing night, and was blank. The critical alert fired.

**Cause.** The ledger has only today's list, and the node applied it to the past.

**Fix.** The node saves the holidays that it has seen in force, in a table that 0.6.0 ignores. One whose cut-off has passed stays a holiday, unless that day has had a night. A node that has lost its disk since knows only today's list, as before, and its bank joins the query that the others open. [The options](../nights-keep-their-own.md).

**Test.** `test_a_holiday_that_has_passed_stays_one_under_a_list_that_lacks_it`.
