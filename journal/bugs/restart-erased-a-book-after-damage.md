# After damage, the advised restart erased the only copy of the bank's book

- **Found by** a tester (a model), on real processes.
- **How it showed.** One byte of a book's opening went bad. The operator restarted the node and ran `recover`, as the manual said, and every position in a cell stayed blank.
- **Cause.** A copy that no opening could vouch for was kept only while a flag in memory said that the disk had met damage. The next process met none, and took the copy for a draft.
- **Fix.** The flag is no longer asked. A copy stays for as long as the positions are not whole and the counted book has no opening here. `recover` brings the opening back, and the copy is then used or erased.
- **Test.** `test_a_restart_keeps_the_copy_of_a_book_whose_opening_was_damaged`.
- **Cost.** After a lost disk, a draft that did not count stays until `recover` has run or the result is discarded.
