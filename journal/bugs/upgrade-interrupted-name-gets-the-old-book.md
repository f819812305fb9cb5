# A later roster opened an interrupted session's name, and a founder's node filed its old book unasked

A node [no longer files saved figures](rerun-files-a-backups-draft.md) at all.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** After the upgrade three of four members were replaced in turn. The newcomers approved the name, and the founder's saved book counted.

**Cause.** The fix for [a late upgrader](upgrade-late-upgraders-book-is-erased.md) rests on two quorums sharing an honest member, which holds only under the same cards.

**Fix.** The node files a saved book by itself only under the upgrade's own roster.

**Test.** `a_later_roster_that_opens_an_interrupted_name_gets_no_saved_book`.

**Costs and misses.** The name itself was [barred later](upgrade-interrupted-name-opens-again.md).
