# A correction that broke off took a small disk's room for the others

- **Found by** a model, by reading its own [fix for corrections](disks-3-corrections-together-got-no-receipts.md). It was shown only in the simulator.
- **How it showed.** A node's disk held every bank's book and one correction. It saved a correction whose dealer then died before that completed. The other banks' corrections needed this node, and got no receipts. Their drafts counted.
- **Cause.** The node has acked those shares, and the correction may complete at any time, so it cannot drop them. The estimate had room for one.
- **What failed.** Letting a correction whose dealer is gone come last. That helps only if the node has not saved it yet.
- **Fix and cost.** [The estimate has room for every bank's correction](disks-correction-beside-a-dead-member.md). Corrections still take turns where other nights' books have taken that room.
- **Test.** `a_correction_that_broke_off_after_a_small_disk_saved_it_holds_up_no_other`, which was an expected failure.
