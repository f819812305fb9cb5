# One damaged record held `recover` up

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With one changed bit in a backup, `recover` waited for a record that nobody was fetching.
- **Cause.** Only the scrub, at one piece a second, dropped a damaged piece and sought it again.
- **Fix.** Every read notes damage, and the next turn drops the piece, logs it and compares again.
- **Test.** `a_damaged_piece_is_lacking_again`.
