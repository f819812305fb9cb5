# `GBp` was added to `GBP`

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** A column of currencies with both passed as one currency.
- **Cause.** Codes are compared without their letter case.
- **Fix.** `GBp` is read as `GBX`, also by `--where`.
- **Tests.** `pence_are_not_pounds`, `a_filter_takes_no_code_for_a_date_or_a_number`.
- **Cost.** A book that is all in `GBp` needs `--unusual` once, since its last one was noted as `GBP`.
