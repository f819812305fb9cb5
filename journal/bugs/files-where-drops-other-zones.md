# `--where` dropped rows of the wanted moment in another zone, or of a day that it could not read

- **Found by** a model acting as a tester.
- **How it showed.** 17:00 in New York and 07:00 next day in Tokyo are one moment, and Tokyo's row was left out. `--where as_of=31012030` dropped a row of `2030-01-31`.
- **Cause.** The filter compared the days as spelled, and took a value that it could not read for a word.
- **Fix.** Two times with offsets are compared as moments. In a column of dates, a value that is not understood drops no row that names a day: it is refused.
- **Tests.** `a_moment_is_the_same_in_every_zone`, `a_date_that_is_not_understood_drops_no_day`.
- **Cost.** `--where as_of=2030-01` beside whole dates is refused. It never matched them.
