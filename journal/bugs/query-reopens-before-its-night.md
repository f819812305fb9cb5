# A query that reopened before its night was blank for good

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a rotation, a query on tonight's night was certified blank, although all members held that night.
- **Cause.** The switch took the night off the list, and a read is counted only when its reader opens.
- **Fix.** A dropped night stays listed while t+1 banks approve it.
- **Tests.** `test_a_query_reads_a_night_that_opens_again_after_it`, `a_dropped_night_keeps_its_readers_unless_it_is_cancelled_or_keeps_something_else`.
