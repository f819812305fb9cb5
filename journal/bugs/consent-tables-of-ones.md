# Made-up tables of ones hid an output

**Found by** a model acting as a tester, on real processes.

**How it showed.** `amount * (1 - confidential)` by bank passed before the first publication, and the first night listed every book.

**Cause.** The made-up tables had 1 everywhere, so the product was the constant 0.

**Fix.** The verdict now comes from the text alone, and each night is judged again against the consent that its order stores. See [the rule](../consent-rule.md).

**Test.** `test_no_table_and_no_missing_night_hides_an_output`, and `renaming_two_banks_changes_no_output_that_needs_no_consent`.

**Cost.** An order of 0.6.0 whose program needs consent must be set again with the option.
