# A book that waited for its night lost its warning with the disk

- **Found by** a tester (a model), on real processes.
- **How it showed.** `submit --unknown set-aside` waited for the night to open. The disk was lost a second after the receipt, and the report had no warning.
- **Cause.** Notes get no record until their night opens, and the node looked again only every 5 s.
- **Fix.** It looks when a night opens. The answer with the receipt waits up to 2 s for a quorum to store the notes.
- **Test.** `test_a_book_that_waited_for_its_night_has_its_warning_kept`.
