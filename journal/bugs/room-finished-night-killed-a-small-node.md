# A finished night with long terms killed a small node at every start

- **Found by** a tester (a model), on real processes.
- **How it showed.** A node of 512 MiB aborted, unasked, on the terms of a result with 4,000,000 labels.
- **Cause.** Several tasks decoded whole terms for their readers, filers or cut-off, and a result's weight left its terms out.
- **Fix.** Those tasks skip the tables, and the weight has the terms. See [weighing before decoding](../weighing-before-decoding.md).
- **Test.** `test_a_small_node_outlives_long_terms_in_a_preview_a_night_and_a_result`.
- **Cost.** None.
