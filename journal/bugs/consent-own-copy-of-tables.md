# An order was judged on the bank's own copy of the tables

**Found by** a model acting as a tester, on real processes.

**How it showed.** A bank joined with an old table in which no cell was listed. The night ran on the tables in force, and showed its amounts.

**Cause.** The verdict depended on the tables, and was reached on a copy that is only one review.

**Fix.** The verdict now comes from the text alone, and each night is judged again against the consent that its order stores. See [the rule](../consent-rule.md).

**Test.** `test_no_table_and_no_missing_night_hides_an_output`, and `renaming_two_banks_changes_no_output_that_needs_no_consent`.

**Cost.** An order of 0.6.0 whose program needs consent must be set again with the option.
