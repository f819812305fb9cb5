# Kept nights fill a small node's disk

- **Found by** a model acting as tester, on real processes.
- **How it showed.** One node of four had 48 MiB, and refused to approve nights that the others ran with `--keep`. It stored their shares even so, stopped at the thirteenth, and again at each start.
- **Cause.** The ledger weighs kept nights against the budget alone. `engine/keeping.rs` never asks `member/room.rs`, which covers only open sessions.
- **Fix.** None has been tried. Such a node should leave out the nights that do not fit, and count among the t for them.
- **Test.** `test_kept_nights_stay_within_a_small_nodes_disk`, which is expected to fail.
