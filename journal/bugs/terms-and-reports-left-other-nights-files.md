# `terms --out` and `filer report --out` left another night's files

**Found by** a model acting as tester, by reading.

**How it showed.** A folder that was used again kept the register of a night with filers beside the terms of one without.

**Cause.** They only wrote files. Unlike a result's, those do not say whose they are.

**Fix.** A hidden file lists them, and the next run removes those that it does not replace. `schedule review --out` and Python do the same. Removing every CSV file would have taken the user's own.

**Test.** `test_no_table_of_another_night_stays_with_terms_or_a_report`.
