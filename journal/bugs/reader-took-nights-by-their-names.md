# A reader took the morning's night, or tomorrow's

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After an order went from several cut-offs a day to one, a reading series certified the morning's figures. It was blank if tomorrow's night had been approved by hand with a manual cut-off.
- **Cause.** A series' nights were sorted by name, where one with no time comes first. A manual cut-off counted as earlier than any.
- **Fix.** A day's nights go by their cut-offs. Where one is not known, names decide, and a name with no time goes by its result or its seal. If nothing tells, the missing night comes last, so the reader is blank and not wrong. An open manual night of a later day is left out.
- **The first fix was wrong,** as a second tester showed. It left out finished manual nights by UTC's date or by any date in a query's name, and took a morning that was made up late for the newest.
- **Tests.** `test_a_series_newest_night_goes_by_its_time_and_is_never_tomorrows`, `a_days_nights_go_by_their_times_and_a_missing_one_is_never_passed_over`.
