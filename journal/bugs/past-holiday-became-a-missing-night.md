# A past holiday became a missing night

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A publisher listed only the holidays still to come. The daily query then read the last holiday as a missing night, and was blank. The critical alert fired.

**Cause.** The ledger has only today's list, and the node applied it to the past.

**Fix.** It was known issue 302, since a fix inside each node made banks approve different terms. In release 8 the ledger keeps each day that leaves the list, until more than t banks say that it is still to come. [The options](../nights-keep-their-own.md).

**Tests.** `test_a_holiday_that_has_passed_stays_one_under_a_list_that_lacks_it` and `a_holiday_that_leaves_the_list_stays_unless_an_honest_bank_says_that_it_is_to_come`.

**Cost.** One vote from each bank when a future holiday is withdrawn, and up to 1,000 days in each series' state.
