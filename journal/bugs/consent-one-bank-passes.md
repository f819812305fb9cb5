# Six programs with one bank's figure passed `approve --yes` (K217)

**Found by** a model acting as a tester, on real processes.

**How it showed.** `select` on the index, a difference of weighted totals, a map, `spread`, a guarded subscript and a count of steps each gave one figure, with a warning at most.

**Cause.** The approval stopped only if exactly one bank was pooled, which only a product or a subscript could bring about.

**Fix.** An output needs consent if anything but their figures tells the banks apart, or if it counts the steps of a picked bank. See [the rule](../consent-rule.md).

**Test.** `an_output_that_is_not_aggregated_is_flagged`, and `renaming_two_banks_changes_no_output_that_needs_no_consent`.

**Cost.** Programs that weight or group banks by a table now need `--allow-unaggregated`, as do totals by `peer`.
