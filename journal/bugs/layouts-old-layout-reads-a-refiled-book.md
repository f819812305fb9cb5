# A book that was filed again was read with the layout that the bank had replaced

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A bank filed before its night opened, cancelled, mended its layout and filed again. `check` said 70.00, and the night certified the book at -70.00.
- **Cause.** Any book with the terms and the revision of the last passed for a repeat, and got that one's layout, also if that one had come to nothing.
- **Fix.** It is a repeat only while a book of that revision counts, or is being dealt.
- **Test.** `test_a_book_that_came_to_nothing_is_filed_again_with_the_present_layout`.
