# The switch dropped a night's damaged notes in silence

- **Found by** a tester (a model), on real processes.
- **How it showed.** One bit of the notes went bad under 0.4.0. After the switch the report had no warning of the rows that were set aside, and called their breach cured.
- **Cause.** A running node marks notes that it finds damaged. The upgrade's copy left them out with no mark, and so did the check of a book's key.
- **Fix.** Both mark them, so the report warns until `recover` brings them back. The copy marks damaged positions too.
- **Test.** `test_notes_that_were_damaged_before_the_switch_are_missed_aloud`.
