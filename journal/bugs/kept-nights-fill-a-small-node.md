# Kept nights filled a small node's disk

- **Found by** a model acting as tester, on real processes.
- **How it showed.** One node of four had 48 MiB, and refused to approve nights that the others ran with `--keep`. It stored their shares even so, stopped at the thirteenth, and again at each start.
- **Cause.** The ledger weighs kept nights against the budget alone, and the work on them never asked for the node's own room. A node without room for a session also vouched for the masks of what that keeps.
- **Fix.** A node takes a night up only if its charge fits its own disk. It stays with any night of which its disk has something, so a disk that shrinks erases nothing. For a night that it leaves out it acks nothing, is no holder, and still votes on the expiry.
- **What it claims.** It is caught up without such a night, unless the ledger has its ack or its word for a fragment: others count on those, so it then lacks `disk-for-kept`. To withhold `caught-up` in every case would keep a small node from giving sure answers about other nights for up to 35 days.
- **A bug that this caused.** It first counted the sessions that the node leaves out too, so a large one kept a restored node from its nights. `test_a_session_that_a_small_node_leaves_out_holds_up_no_restore` shows that.
- **A gap in it.** The nights that it left out still counted against its disk, so it sat out every session. They no longer do, and it leaves room for a usual night unless it has vouched for the kept one.
- **Dropped.** To ask only nodes below the budget. One liar's low offer makes the small disk the budget.
- **Cost.** Such a node counts among the t for that night. If more than t are short or faulty, queries and a crossing wait for disk. The base stays, so the night is not lost.
- **Tests.** `test_kept_nights_stay_within_a_small_nodes_disk`, `a_small_member_takes_up_only_the_nights_that_fit_and_gives_none_up` and `a_member_that_is_restored_on_too_small_a_disk_has_not_caught_up`.
