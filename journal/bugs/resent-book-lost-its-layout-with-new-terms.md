# A change of terms had a waiting job's book read with tomorrow's layout

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A job had filed for a night that was yet to open. The bank set a new layout, and then all banks changed the terms. The job sent its book again by itself, and it counted with the other sign.
- **Cause.** The layout of a book that is sent again was sought only under the same terms.
- **Fix.** Under other terms it keeps the layout that last read its revision, if that fits them.
- **Tests.** `test_a_job_that_sends_its_book_again_by_itself_keeps_its_layout`.
