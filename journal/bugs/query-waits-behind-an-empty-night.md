# A query waited behind tomorrow's empty night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** On disks for one run, a query stayed at 0% of its stock with no reason shown. It was blank if its night expired meanwhile.
- **Cause.** Members voted to seal it only once it had stock, and only its seal would win it the disk for that.
- **Fix.** They vote for a query that is queued.
- **Tests.** `test_a_query_takes_the_disk_of_a_night_that_is_hours_away`.
- **Cost.** The open night makes its stock again afterwards.
