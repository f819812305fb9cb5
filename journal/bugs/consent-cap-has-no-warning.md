# A cap against the total, or a bank's own bins, had no warning

**Found by** a model acting as a tester, on real processes.

**How it showed.** `sum(max(amount - 0.5 * total, 0), bank)` gave the largest figure to the cent. Bins from the asker's own input gave every other figure.

**Cause.** One bend against other banks' figures did not count as a weight. The axes along which figures vary were not kept apart for `bank` and `peer`.

**Fix.** In the lineage, a bend that gives an amount weights the banks, and each strand has its own bins.

**Test.** `an_output_that_is_not_aggregated_is_flagged` and `a_figure_that_is_set_against_a_range_of_values_is_flagged`.

**Cost.** A total of deviations from the mean now has the warning too.
