# `--where` dropped the wanted moment if one zone was spelled `UTC`

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** With `2030-01-31 22:00:00 UTC` wanted, the row of `2030-02-01 07:00:00 +0900` was left out.
- **Cause.** Moments were compared only if both were in strict ISO form. Otherwise another day meant another moment.
- **Fix.** `UTC` and any offset are understood after any known day. Where a zone is not, a row of a neighbouring day with another zone and another clock is refused.
- **Tests.** `a_filter_drops_no_moment_for_the_spelling_of_its_zone`.
- **What lost.** A list of zones' names: `IST` and `CST` each have several meanings.
- **Cost.** On the day after the clocks change, a file with both days and unequal times needs the day alone, or `--ignore`.
