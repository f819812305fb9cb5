# After a late correction, `filer submit` refused the book that counted

**Found by** a model acting as a tester. A correction missed the cut-off. From then on both books exited 4, though the first was in the totals.

**Cause.** Only a receipt for the newest packet was a success, since a later draft may yet replace the book. That was applied after the seal too.

**Fix.** Once a quorum confirms that the night is sealed, or the seat has had all its books, the confirmed book succeeds. The late correction is told that the earlier book counts.

**Test.** `the_book_that_counted_succeeds_after_its_correction_came_too_late`.

**Cost.** One more confirmation before a refusal.
