# A reader took the morning's night, or tomorrow's

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After an order went from several cut-offs a day to one, a reading series certified the morning's figures. It was blank if tomorrow's night had been approved by hand with a manual cut-off.
- **Cause.** A series' nights were sorted by name, where one with no time comes first. A manual cut-off counted as earlier than any.
- **Fix.** A day's nights go by their times. Where one of those is not known and names cannot tell, the missing night comes last, so the reader is blank and not wrong. A manual night goes by its date.
- **Tests.** `test_a_series_newest_night_goes_by_its_time_and_is_never_tomorrows`, `a_days_nights_go_by_their_times_and_a_missing_one_is_never_passed_over`.
