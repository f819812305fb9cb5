# One flipped bit after a crash, and the node started without what it had acknowledged

Also operator/K1. Two models acting as testers found it, each by itself, from a limit that the docs admitted.

**How it showed.** `schedule set` succeeded, the node was killed, and one bit of the order was flipped in the archive's index. The node
started, said that it had caught up, and had no order. A book that waited for its night went the same way.

**Cause.** redb committed in one phase. After a crash it then cannot tell a damaged last commit from a torn one, and opens the one before.

**Fix.** Commit in two phases, so that the header names only pages that are synced, and damage to them stops the node. That opens a new
hole: redb then trusts one bit of its header, which has no checksum, to say which commit is the last. So the file beneath redb keeps that
byte's complement in the padding beside it. A released index has a zero there, and opens as before.

**Test.** `no_flipped_bit_after_a_crash_undoes_the_last_commit` in `crates/store/tests/store.rs`. It flips a bit in every page and every flag
of the header.

**What failed.** The first fix made every one-phase commit twice, so that both of redb's commits held the same. It passed these tests, and
failed [the case of a failed sync](operator-17-failed-sync-then-restart.md). A file that counts the commits would take a third sync.

**Cost.** A second sync in every commit. An index that a release left behind at a crash stays exposed until its first opening.
