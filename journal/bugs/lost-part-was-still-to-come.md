# A reader's lost part was "still to come"

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With every holder's copy gone, `reader fetch --wait` waited until its timeout.
- **Cause.** The listener gave one answer for any part that it lacked.
- **Fix.** It answers `not-found` once every member has said that it lacks the part. While one is silent, the part may still come.
- **Test.** `test_a_reader_is_told_that_its_part_is_lost`.
