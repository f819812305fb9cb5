# The retry of a draft that broke off replaced its correction, after a restore or a restart

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A draft's upload broke off after its headers, and the correction got its receipt. After a restore the draft's retry counted, although it gave its true age. After a mere restart, so did the job's next run with the same key.

**Cause.** When the last book came was only on the disk, and when the draft's key came was only in memory.

**Fix.** The trail has the time of the last book. A key's first try is saved before its body is read. And a book marks the session's earlier keys that were never filed as overtaken, in its own commit, so that the log has them too.

A second tester found that a repeat of a book which the backup has moves that time and was passed over. A node now takes a later time from the log whatever the book, and a repeat without a key posts the trail too.

**Test.** `a_repeat_that_a_backup_lacks_still_overtakes_an_older_request`, `a_request_that_is_older_than_a_lost_disks_last_book_does_not_replace_it`, `a_request_that_broke_off_keeps_its_time_and_its_order_across_a_restart` and `a_draft_that_broke_off_is_known_after_a_lost_disk`.

**Cost.** Two more commits of the archive for each book with a key. Overtaken keys count among the log's 128.
