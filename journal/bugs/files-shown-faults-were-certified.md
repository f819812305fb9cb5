# Subtotals, signed shorts, split numbers and cut amounts were certified

- **Found by** a model that read the history of the tests.
- **How it showed.** Without control totals, a subtotal with a blank id counted twice, `--negate` turned signed shorts into longs, and `1,900.50` before an ignored column was 1. If a layout's sample had no last line end, a cut within the last amount passed.
- **Cause.** The checks for the first three were deleted with the guesses at columns, and their tests were given control totals.
- **Fix.** [They are back](../faults-that-a-file-shows.md), also in ignored columns, behind a symbol and in a difference of two columns. A last amount that has lost places is refused.
- **Tests.** Each use of `plainly_faulty`, `a_subtotal_without_a_mark_is_known_by_its_digits`, `negate_refuses_signed_rows_and_third_values`, `a_cut_within_an_amount_shows_although_the_sample_had_no_last_line_end`.
- **Cost.** A sound file of such a shape needs an option or a stated net. A file with columns after its amount is walked once more.
