# A prefix that ends like a date gave its nights the wrong one

**Found by** a tester (a model), by reading.

**How it showed.** `fy2030-01-2030-02-28` had the prefix `fy` and the date `2030-01-20`, by which reports choose the night before.

**Cause.** The first text of that shape counted.

**Fix.** One that no digit follows comes first. A new series' prefix may not have a whole date.

**Test.** `a_prefix_may_end_like_a_date`, `test_a_new_series_has_no_date_in_its_prefix`.
