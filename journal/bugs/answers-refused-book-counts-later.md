# A book counted after its job had exited 4

- **Found by** a model acting as a tester.
- **How it showed.** Two banks of four cancelled a night, and approved it again after its cut-off.
- **Cause.** The refusal ended only the client's wait, and the node kept the book.
- **Fix.** The engine withdraws the book before that refusal, unless the night has opened. Only a caller that may file causes this, and only while t+1 peers' clocks agree. To answer "not yet" would have left the job of a night that nobody wants waiting for ever.
- **Test.** `test_a_book_whose_job_exited_4_does_not_count`.
