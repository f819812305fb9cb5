# `check` refused a catalogue with a log of changes, and its advice did not work

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** The refusal advised `--sheet`, which in `check` is the book's.
- **Cause.** Any row of two words and a number fitted the catalogue.
- **Fix.** `check --catalogue-sheet` names the catalogue's sheet, and a sheet that is plainly a log is passed over. The first attempt, which passed over any dated row, [lost rows](files-dated-sheet-taken-for-a-log.md).
- **Tests.** `a_catalogue_may_have_a_log_but_no_further_rows`, and `test_check_reads_a_catalogue_beside_a_list_of_groups`.
- **Cost.** One more option.
