# A side run whose suffix read as a time became last night

- **Found by** a model that fixed [the same for other suffixes](what-if-session-becomes-last-night.md), by reading.
- **How it showed.** A stress run named `nightly-2030-01-31-2008` gave the next night its limits.
- **Cause.** Any time of day in a name counted, so that a change of the cut-offs would not lose last night.
- **Fix.** A time counts if the order's timetable has it. Any other must be the session's own cut-off in some time zone, and that must be [at most a day after](shorter-lead-hides-last-night.md) the order got its present cut-offs.
- **Wrong guesses.** The cut-off alone lets in a side run that is named after its own cut-off. The order's own zone alone loses last night when the zone changes.
- **What is left.** A session that is run by hand under a name of the timetable is that night. So is one from before the order's cut-offs were set, if it looks like an earlier timetable's in both name and cut-off.
- **Tests.** `a_session_whose_suffix_reads_as_a_time_is_not_last_night`, `last_night_outlasts_a_change_of_the_cut_offs`, `a_time_in_a_nights_name_is_the_timetables_or_that_of_an_earlier_one`.
- **Cost.** A bank that changes its cut-offs days before the others do ignores their nights in between.
