# After a restore, a draft that had waited shut out its correction, though neither had a key

**Found by** a model acting as a tester, on real processes.

**How it showed.** Two `submit`s waited for a node that was then restored. If it read the draft first, it refused the correction, and the draft was certified.

**Cause.** After its first book, a restored node refused each made-up key from before its start, as the lost disk might have had it.

**Fix.** Once a book has come since the start, the times of their first tries order the two. An older one is still refused, as overtaken.

**Test.** `test_books_without_a_key_keep_their_order_through_a_restore`.

**Cost.** None. If the node restarts again between the two, the correction is still refused, and must be submitted again.

**Also.** The lab's and the recorder's driver had used only made-up keys after a lost disk, and so never met this kind of refusal. It now sends a user's key, and makes one up only after the documented refusal of a key that is new to a later disk.
