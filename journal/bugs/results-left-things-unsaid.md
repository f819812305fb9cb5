# Some forms of a result left things unsaid

- **Found by** a tester (a model).
- **How it showed.** `result --json`, `--table`, `filer report` and Python gave no warnings. `verify` passed a folder that lacked a table of public and private columns, if `private.json` was gone too. A whole number of 19 digits became a float. The daily job kept a report with `damaged-notes` after `recover`.
- **Cause.** Each form asked only for its tables. A private table without a proof was skipped. Integers were chosen by their length. Any warning passed for knowledge.
- **Fix.** Each form gives the warnings. A table with a public column must be there. Integers go by their size. That warning is no reason to keep a report.
- **Tests.** `test_each_form_of_a_result_has_its_warnings`, `test_a_filers_report_warns_of_rows_that_were_set_aside`, `test_no_public_column_goes_missing_with_a_private_one`, `test_a_whole_number_of_nineteen_digits_is_no_float`, `test_a_report_of_damaged_notes_gives_way_to_a_sound_one`.
