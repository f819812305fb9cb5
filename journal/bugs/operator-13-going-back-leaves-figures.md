# Going back left the open night's book on the disk

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** The book stayed in the new release's copy of the archive, and so went into later backups.

**Cause.** The first start copied the secret tables, and the old release does not know that folder.

**Fix.** While the upgrade can be undone, the copy has its two tables of whole books only in memory. Each start reads them again from the old release's files. They are written just before that release is shut out.

**Not taken.** Leaving them out until then: a report that was made meanwhile would have lost the bank's positions for good.

**Test.** `no_book_is_copied_until_the_earlier_release_is_shut_out_and_then_none_is_lost`, `a_folder_of_the_first_release_keeps_its_open_book_over_a_restart`.

**Cost.** The open books are in memory until a quorum has upgraded. The copy still has past reports, with the bank's positions, and a node that is killed between those two last writes leaves the books there too.
