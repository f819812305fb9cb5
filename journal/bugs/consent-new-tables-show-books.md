# New tables published each bank's book

**Found by** a model acting as a tester, on real processes.

**How it showed.** `amount * show` by bank passed while `show` was 0. A reviewed publication made it 1, and every order approved the night.

**Cause.** The verdict depended on the tables, and an order on the same terms was never judged again, whether or not it had consent.

**Fix.** The verdict now comes from the text alone, and each night is judged again against the consent that its order stores. See [the rule](../consent-rule.md).

**Test.** `test_no_table_and_no_missing_night_hides_an_output`, and `renaming_two_banks_changes_no_output_that_needs_no_consent`.

**Cost.** An order of 0.6.0 whose program needs consent must be set again with the option.
