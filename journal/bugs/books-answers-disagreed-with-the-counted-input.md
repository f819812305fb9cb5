# A node vouched for a draft that did not count, or called the counted book late

- **Found by** a model as tester, on real processes.
- **How it showed.** In three ways.
  1. A backup had a correction without its receipt, and a later `cancel` and `approve` made the restored node withdraw it. It counted, but `submit` of the draft exited 0 with the draft's receipt.
  2. A node was killed before a correction's receipt, and missed a change of roster. It listed the draft as `accepted` with no `later`.
  3. A backup had a book that was not yet dealt. After the restore that book was `late`, although it counted.
- **Cause.** The node knew the counted book only by a receipt, and its answers followed the states on its disk. Those may date from before the fault. After the seal, the engine took any input but the entry's own as proof that the entry was late.
- **Fix.** `OwnBooks` finds the counted submission by its receipt or by the input that it dealt. `OwnBooks::settle` makes the list agree with that, and every answer is read from the list. After the cut-off, the engine takes a repeat of an earlier book only if it names the counted input. An entry from before the start is never late beside an input that the disk has not heard of.
- **Tests.** In `stale_books.rs`: `a_correction_that_a_restore_withdrew_is_accepted_if_it_counted`, `a_correction_that_counts_without_a_receipt_is_named_after_a_change_of_roster` and `a_backup_from_before_a_book_was_dealt_does_not_call_it_late`. Each failed without the fix.
- **What remains.** In the second case no receipt was ever made, and the roster that could sign one has ended. So `submit` and `receipt` exit 4, and `receipt` says which version counts. In the third, the certificate has only a digest of a dealing that the backup lacks. The book is listed as `replaced`, its repeat says that the node cannot tell, and `receipt` gives the receipt of the book that counts.
- **Cost.** None.
