# Holidays outlasted the terms that allowed them

**Found by** a tester (a model), on real processes.

**How it showed.** Ten unreviewed holidays stood after all banks had taken `holidays` out of `--allow`.

**Cause.** New terms measured only the tables again. Past holidays over the new limit would also have held up every publication for a year.

**Fix.** Those to come end if they are over the limit. Past ones count only against those to come.

**Test.** `holidays_are_measured_under_new_terms_and_past_ones_hold_nothing_up`.
