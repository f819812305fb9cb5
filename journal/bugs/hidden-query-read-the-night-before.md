# A hidden query ran by itself on the night before

- **Found by** a model that tested the fix of [hidden nights](hidden-night-never-opened.md), before its release.
- **How it showed.** An outage hid a night that closed at 17:00 and its query of 18:00. The banks gave the night a new cut-off of 21:00, as `status` advised. The query opened at once, and was certified on the day before's figures.
- **Cause.** With its new cut-off the night no longer came before the query, so the query had nothing to wait for.
- **Fix.** Hidden queries no longer run by themselves, as in 0.6.1. That is known issue 202 again. The other way is for a night to keep the place of the cut-off that it missed. That must hold after the night has run too, and changes what every reader reads, so it needs more testing than there was time for.
- **Test.** `test_a_daily_query_that_an_outage_hid_runs_after_the_night_that_it_reads` is expected to fail.
- **Cost.** The banks approve such a query by hand.
