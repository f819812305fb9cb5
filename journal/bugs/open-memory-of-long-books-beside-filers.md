# The estimate of memory is too low for long books beside filers

**Still open.** `the_memory_of_long_books_beside_a_few_filers_is_near_its_estimate` and `the_memory_of_long_books_beside_many_filers_is_near_its_estimate` show it, and are expected to fail.

- **Found by** a model that measured [the new cap on whole proofs](core-x2-4-filers-missed-the-cap-on-whole-proofs.md). That change gave the measurements a looser test than the others, which passed. They now have the usual one: an estimate must be 85% to 130% of the peak.
- **How it shows.** With 200,000 cells, seven banks and 112 filers peaked at 969 MiB against an estimate of 689, which is 71%. Four banks and 16 filers peaked at 836 against 690, which is 82%.
- **What it risks.** Approval asks for twice the estimate, but that margin is for liars, who can nearly double the peak. No node was seen to run out of memory.
- **Cause.** Not traced. The nights ran on 32 cores under a load of 200, which may have raised their peaks.
- **What is left.** No fix has been tried. Measure both nights on an idle machine, and refit the estimate if the peaks hold.
