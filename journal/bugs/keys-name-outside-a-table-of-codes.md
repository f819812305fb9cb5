# A plain name outside a table of coded keys was left out

- **Found by** the model that wrote the guards for secret keys, which left it as a known issue.
- **How it showed.** Beside `INV-1001,70.25`, the row `Zenith,12.50` on a further sheet was not read, and the book was filed.
- **Cause.** If all keys had digits, any word without one was taken for a note's.
- **Fix.** Such a line is a row if its amount is like the table's. A layout [spares the notes that it names](keys-layout-lets-a-row-pass-for-a-note.md). [The design](../guards-for-secret-keys.md#release-8-notes-lost-zeros-and-speed) says what remains.
- **Tests.** `a_name_outside_a_table_of_codes_is_not_left_out` and `only_the_sender_can_say_that_a_name_and_a_number_are_a_note`.
- **Cost.** Without a layout or control totals, 56 more of 3,000 sound books are refused.
