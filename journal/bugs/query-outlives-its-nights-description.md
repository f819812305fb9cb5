# A query of an open night was blank after a switch

- **Found by** a tester (a model), on real processes.
- **How it showed.** A query by hand read tonight. After the upgrade from 0.4.0, or a change of members, it was certified blank, though tonight was kept.
- **Cause.** The night opened again with another description, or only after the query. Either way no listed night answered the read.
- **Fix.** Such a query waits for its night to be listed. If that is described otherwise its approvals lapse, and `status` says to approve it anew.
- **Tests.** `a_query_opens_neither_before_its_dropped_night_nor_on_another_description`.
