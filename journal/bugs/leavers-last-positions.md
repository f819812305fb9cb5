# A leaver made no record of its last positions, and discarded none

- **Found by** a tester (a model), on real processes.
- **How it showed.** A bank was removed while it was down, and then fetched its last result. After a lost disk `recover` exited 0, and its position in the cell in breach was blank. And `recover` brought back what a leaver had discarded.
- **Cause.** A leaver's engine made no record, and members took no piece from it.
- **Fix.** Members fetch one new kind of record from a leaver, with those positions. A leaver blanks its discarded records on its own disk.
- **Test.** `test_the_positions_in_a_leavers_last_report_outlast_a_lost_disk`, `test_a_leavers_discard_ends_the_nights_records`, `a_leavers_key_replaces_and_displaces_nothing` and `a_leavers_record_counts_only_if_its_maker_knew_the_books_salt`.

The first design took any piece from a leaver. Its second reader, a model, objected that a bank may be removed because its key was stolen, and that the thief would then need no liar.
So the new record replaces none, has a cap of its own, and is passed over unless its stamp was made with the book's salt. A thief can only get in first, which loses what was lost before.

For the same reason members take no blank from a leaver, which is now a limit. They know only its signing key, so they cannot tell its discard from the thief's, and a lost record is worse than a sealed one that stays.
The recovery key could tell them apart, but it is off the host when `keep_results` discards. A leaver that loses its disk forgets the discards since it left, and makes them again after that term. The second reader checked this argument.
