# A night that waited for a kept one took late books

- **Found by** a tester (a model), on real processes.
- **How it showed.** A correction counted 40 s after a punctual night's cut-off.
- **Cause.** Only the seal closed the books, and that waited for the kept night.
- **Fix.** The books close when the seal is due, also for filers and extensions. Only the place in the order waits.
- **Tests.** `test_a_reader_waits_for_an_extended_night_with_its_books_closed`.
