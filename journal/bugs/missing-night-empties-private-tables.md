# A missing night gave private tables with no rows

- **Found by** a tester (a model), on real processes.
- **How it showed.** The public outputs of such a query were blank, as promised. Its private tables had only their headers.
- **Cause.** A table left out every row whose private values were blank, taking it for another bank's.
- **Fix.** A bank's own rows stay if a night is missing.
- **Tests.** `test_a_missing_night_leaves_a_banks_private_rows_blank`.
