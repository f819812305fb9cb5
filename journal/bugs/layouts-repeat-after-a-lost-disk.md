# After a lost disk, a counted book's job was read without its layout

- **Found by** a model acting as tester, on real processes.
- **How it showed.** It exited 2 until `recover`. If the order had a new layout, it exited 4 for good.
- **Cause.** The layout that had read the book was in no record.
- **Fix.** It is one of the night's notes, which `recover` brings back before the proofs. Until then a book that cannot be read waits, as one that cannot be compared does.
- **Test.** `test_a_repeat_after_a_lost_disk_waits_for_the_layout_that_read_it`.
- **Cost.** One more record a night, as long as the layout.
