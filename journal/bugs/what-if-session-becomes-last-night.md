# A what-if run of the clearing job became every bank's catalogue

- **Found by** a model acting as a tester, on real processes. 0.2.0 has it too.
- **How it showed.** The banks ran the clearing job by hand with high limits, under the night's name with `-whatif` added. The next night fell back on those limits, and a breach was certified as none.
- **Cause.** Any name that began with the prefix and a date could be last night, so that reruns would count.
- **Fix.** Only a name that an order could give counts: the prefix, a date, and perhaps a time. That holds for results, open sessions, cancelled ones, the saved baseline, and the job that a new follower takes.
- **Wrong guesses.** Counting a longer name when the plain one has no result would still take a what-if that is named after a weekend, or after a cancelled night. Asking today's timetable for the name would lose last night whenever the cut-offs change.
- **What is left.** A session that is approved by hand under a night's own name is a night. A suffix that reads as a time was [mended later](suffix-reads-as-a-time.md).
- **Tests.** `a_what_if_session_is_not_last_night`, `only_an_orders_own_names_are_nights`. `last_nights_catalogue_outlasts_its_result_and_a_restart` had named its night as a rerun, and now gives it the plain name.
- **Cost.** A rerun no longer counts either. If it corrected the catalogue by more than a follower takes on one word, t+1 banks must vouch for that on the next night, or the orders fall back on the night before the rerun.
