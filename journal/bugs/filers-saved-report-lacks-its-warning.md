# A filer's saved report lacked the warning of rows set aside

**Found by** a tester (a model), on real processes.

**How it showed.** `filer report --out` printed it, and the file had no trace of it.

**Cause.** Only the text and the JSON got it.

**Fix.** It is the report's first row, as in a member's.

**Test.** `test_a_filers_report_warns_of_rows_that_were_set_aside`.
