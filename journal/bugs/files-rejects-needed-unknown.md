# `--rejects` was refused although the layout set rows aside

- **Found by** a model acting as a tester.
- **How it showed.** With `unknown = set-aside` in the layout, `--rejects` exited 2 and asked for `--unknown`.
- **Cause.** The arguments were checked before any layout was read.
- **Fix.** It needs no other option. If nothing is set aside, its file has only a header.
- **Test.** `a_book_of_several_files_sets_rows_aside_and_meets_its_control_totals`.
