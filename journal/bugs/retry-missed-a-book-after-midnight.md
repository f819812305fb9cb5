# A retry in a new `--out` takes the next night if the first book came after midnight

- **Found by** a model that tested [the fix for new folders](retry-in-a-new-folder-took-the-next-night.md). It is open, as known issue 330.
- **How it shows.** A job begins at 23:59 in an outage, and gets its receipt after midnight. Its retry at 00:30, in a dated `--out`, files the same book into the next night.
- **Cause.** `earlier_books` leaves out the books that came today, as if each had named its night.
- **Its counterpart** is known issue 334. A book by hand that came before midnight is taken for a job's, so a sound job within 12 hours exits 2.
- **Ways out.** Neither has been tried. Counting such a book as yesterday's would also refuse today's job until noon after any late book by hand. Noting with each book whether its night was named avoids that and would mend 334 too, but changes its record.
- **Test.** `test_a_retry_in_a_new_folder_knows_of_a_book_that_came_after_midnight` is expected to fail. It files the first book by hand, so the second way out must give it a job that waits.
