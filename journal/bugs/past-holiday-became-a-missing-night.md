# A past holiday became a missing night

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A publisher listed only the holidays still to come. The daily query then read the last holiday as a missing night, and was blank. The critical alert fired.

**Cause.** The ledger has only today's list, and the node applied it to the past.

**Not fixed.** It is known issue 302. A fix inside each node made the two versions approve different terms, so that a roster with two of each opened nothing. It was undone, and the ledger must keep this in the next release. [The options](../nights-keep-their-own.md).

**Test.** `test_a_holiday_that_has_passed_stays_one_under_a_list_that_lacks_it`.
