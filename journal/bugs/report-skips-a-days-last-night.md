# A report passed over the day's last night, and called its breach cured

**Found by** a tester (a model), on real processes.

**How it showed.** After a move from two cut-offs a day to one, the next report was compared with the morning's session.

**Cause.** A name with no time sorted before all that have one.

**Fix.** It follows those of its day that were sealed before it.

**Test.** `test_a_days_last_night_is_the_night_before_even_without_a_time`, `a_night_with_no_time_has_its_place_by_its_seal`.
