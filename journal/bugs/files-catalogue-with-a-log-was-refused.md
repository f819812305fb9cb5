# `check` refused a catalogue with a log of changes, and its advice did not work

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** The refusal advised `--sheet`, which in `check` is the book's.
- **Cause.** Any row of two words and a number fitted the catalogue.
- **Fix.** A dated row is no row of a table without dates, and the refusal also advises to hide the sheet, which works everywhere. This is a partial fix: a cover or a list of groups in the catalogue's shape is still refused, and `check` has no `--sheet` for the catalogue.
- **Tests.** `a_catalogue_may_have_a_log_but_no_further_rows`.
- **Cost.** A further sheet of rows that all have a date for a label is not noticed if the first sheet has none.
