# A daily query that named each bank's positions depended "on no bank's input"

**Found by** a model acting as a tester, on real processes.

**How it showed.** Its order was set before any night was kept. It had no warning, and its first result listed every position by name.

**Cause.** A missing night stood in with the range 0 to 1, so a comparison was constant and lost its origin. No later night was judged.

**Fix.** The verdict now comes from the text alone, and each night is judged again against the consent that its order stores. See [the rule](../consent-rule.md).

**Test.** `test_no_table_and_no_missing_night_hides_an_output`, and `renaming_two_banks_changes_no_output_that_needs_no_consent`. The night that changes the verdict is in `test_each_night_is_judged_on_what_it_reads_and_consent_outlasts_the_disk`.

**Cost.** An order of 0.6.0 whose program needs consent must be set again with the option.
