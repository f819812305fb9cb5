# `--where` still dropped the wanted moment if two zones began alike

- **Found by** a model acting as a tester of [the first fix](files-where-drops-named-zones.md).
- **How it showed.** 900.00 was certified for 940.00 with `UTC` beside `UTC +09:00`, with an offset after the year, and with `Central Standard Time` beside `Central European Time`.
- **Cause.** The zone was the first word after the clock. An offset after the year was even taken for the clock, so two times of one day passed for one.
- **Fix.** The zone is all that follows the clock, and it is understood only if all of it is `UTC` or an offset. A row that falls on the wanted day at another time is refused in any zone, as it is in one.
- **Tests.** New rows in `a_filter_drops_no_moment_for_the_spelling_of_its_zone`.
- **Cost.** Yesterday's rows under `EST` beside today's under `EDT` still need the day alone, if their clocks differ. So do those of a file that writes the time before the date.
