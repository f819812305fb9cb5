# A correction that broke off can take a small disk's room for the others

**Still open.** `a_correction_that_broke_off_after_a_small_disk_saved_it_holds_up_no_other` shows it, and is expected to fail.

**Found by** a model, by reading its own [fix for corrections](disks-3-corrections-together-got-no-receipts.md). It is shown only in the simulator.

**How it shows.** A node's disk holds every bank's book and one correction. It saves a correction whose dealer then dies before that completes. The other banks' corrections now need this node, and get no receipts. Their drafts count. A dealer that lies and stays up can keep the oldest place in the same way.

**What was tried.** A correction whose dealer is gone comes last. That helps only if the node has not saved it yet.

**Why the rest stays.** The node has acked those shares, and the correction may complete at any time, so it cannot drop them. Only room for every bank's correction would cover all cases. That would nearly double the least disk for a job that is mostly books, and the advised disk for two nights has that room.
