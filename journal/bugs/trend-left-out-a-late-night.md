# A trend left out a night that finished late

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** Tuesday's books came after Wednesday's night had run. `report --nights 30` then never had Tuesday, nor its breach, and exited 0.

**Cause.** A trend followed each report's night before, which is chosen among the results that were sealed earlier.

**Fix.** A trend takes its nights from all of the series' results, by their cut-offs. The night before only gives the column `change`.

**Test.** `test_a_trend_has_a_night_that_finished_late_and_a_rerun_in_its_nights_place`.
