# When several cut-offs a day became one, the morning was last night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `n-DATE-1000` ran, and that evening `n-DATE` with new groups. Next day one member took all followers back to the morning's.
- **Cause.** Nights were ordered by name, and the shorter name comes first.
- **Fix.** Of a day's newest name with a time and its name without, the later cut-off wins. For nights that did not run the node knows no cut-off, so it heeds both.
- **Test.** `the_evening_is_last_night_on_the_day_on_which_the_cut_offs_become_one`.
- **Cost.** One more result is read on such a day.
