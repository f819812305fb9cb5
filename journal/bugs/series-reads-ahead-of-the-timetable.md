# A series read an older night than its timetable meant

- **Found by** two testers (models), on real processes.
- **How it showed.** With a shorter lead, or two cut-offs a day, the night to read was not yet due when its reader was. The reader certified the night before, with no fault. So it did after an outage over a whole night.
- **Cause.** Only nights that the ledger knew were chosen, and only one that was due was waited for.
- **Fix.** The bank's own order for that series also names its nights after the last that opened. A reader waits for the last of those before its cut-off. Earlier gaps are left to the ledger, since banks' timetables may differ and their terms must not.
- **Tests.** `test_a_series_waits_for_a_night_that_is_not_due_yet`, `test_no_older_night_passes_for_one_that_an_outage_took`.
