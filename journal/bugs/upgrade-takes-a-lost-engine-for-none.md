# A folder of the first release was upgraded although its engine's index was gone

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** With `engine/index` deleted, `upgrade --check` said "Ready" and the node started. The bank's receipts and open books were gone, and the upgrade then erased the old store.
The tester was told that the bank had no accepted book. On the repeat, with all peers up, the node said that the receipt was lost.

**Cause.** Later releases leave a mark beside each disk, so a lost index counts as damage. The first left none, and a missing index read as a roster that had never had an engine.

**Fix.** That release made the engine's disk before the log's, even while founding. So the roster in service must have an engine if it has a log. Earlier rosters' stores are exempt, since they may be half erased.

**Test.** `a_folder_that_has_lost_its_engine_is_not_upgraded`, for all three releases.

**What cannot be told.** A store that has lost both disks still reads as one that was never made.
