# A refused book erased an interrupted night's figures, and a restored node filed them over a later book

**Found by** a model that read this round's fixes. The second case came up while fixing the first, and was then shown on real processes.

**How it showed.** A rerun's book was refused, and the next `approve --from` had no figures. In the second case a bank was backed up after the upgrade, filed 222.00 to the rerun and was restored. Its `approve --from` then made the old 111.00 count.

**Cause.** The node erased the figures before the engine had taken the book, and it knew of a later book only from its own disk.

**Fix.** Saved figures have an arrival that is before any other, so the engine files them over no book, whichever disk took it. They are erased after a book is taken. If the node dies between the two, the next rerun finds that book and erases them. Their origin is now made as a request's is, with the members' names.

**Test.** `test_a_refused_book_leaves_the_saved_figures` and `test_a_restored_node_files_no_saved_figures_over_a_later_book`. The death between the two steps has none.

**Costs and misses.** The log forgets a rerun's books once a quorum cancels it. So a node that is restored to before its book for a cancelled rerun files the old figures to the next one.
