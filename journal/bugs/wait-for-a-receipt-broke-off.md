# A wait for a receipt broke off at a slow node

- **Found by** CI, once, under load: `a_night_is_extended_and_then_late_and_counts_every_book`.
- **How it showed.** A wait for the last book of a late night was refused with "still catching up", at a node that had never been away.
- **Cause.** A quorum can end a night before a slow node has its result. Until then that node cannot tell which book counted, as after a restart. The wait gave that refusal at once. This was read from the code, as the run left no logs.
- **Fix.** The wait goes on while the node catches up, as that for a result does.
- **Tests.** `a_wait_for_a_receipt_lasts_while_the_node_catches_up`.
