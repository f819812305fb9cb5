# A restore brought back a staging that the owner had ended, and the node ran that binary

**Found by** a model acting as a tester, on real processes. The bank had unstaged, with exit 0. Restored after the switch, it ran the new release within seconds.

**Cause.** Only a live ledger ended a stale `staged.json`, and the old release has none after the switch.

**Fix.** A node follows only on a staging that this process took from its owner, or has checked against the ledger or the lasting state. Members add that state to the notice. A quorum has signed its digest, so one honest answer is enough. To ask every node that had been down to stage again was simpler, but kills at the switch could then leave the new roster without a quorum.

**Test.** `test_a_restore_after_the_switch_brings_no_staging_back`.

**Cost.** A node that is down until a further change of roster must be staged again, as must one that missed a switch whose state is over 768 KiB. The node of 0.4.0 still has the bug.
