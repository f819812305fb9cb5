# Weak guards, and filers, had no warning

**Found by** a model acting as a tester, with `program explain`.

**How it showed.** A total of filers that is shown only where one filer holds it had no warning, and neither had a histogram of filers. `holders == 1 and participants >= 2` passed for a guard on each cell. A query of the filers' totals lacked the paragraph on filers.

**Cause.** The checks looked only at banks. A count of the holders of the whole book was taken for one of each entry.

**Fix.** Filers have a strand in the lineage, and their own check for a single holder. A condition counts as a guard only if its count varies along every axis of the output. `net * (holders == 1)` stays without a warning, since it shows no more than `net` and `holders` do, and the summary says that nothing is suppressed.

**Test.** `a_filers_figure_gets_the_warnings_that_a_banks_does` and `a_guard_counts_only_if_it_counts_the_holders_of_each_entry`.

**Cost.** A total that is repeated along an axis, such as one for each scenario, is warned of although its guard is sound.
