# A waiting job's book was read again with tomorrow's layout

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A book of 300.00 waited for a timed change of roster, and the bank set a new layout. The job sent it again by itself, and it counted at -300.00.
- **Cause.** Since [an earlier fix](layouts-old-layout-reads-a-refiled-book.md), an interrupted book was always filed anew. That suits a person who has mended the layout, and not a job's own resend.
- **Fix.** A job says that it resends, in the header `Tidewater-Resent`, and gets the noted layout unless the bank has withdrawn the book. The key cannot say so, as a folder's next run has the same one. A job that is started again was a new filing, until [each book got one record](../book-record-and-verdict.md).
- **Test.** `test_a_job_that_sends_its_book_again_by_itself_keeps_its_layout`.
