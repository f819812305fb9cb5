# `night` exited 4 for a book that had counted

- **Found by** a model acting as a tester.
- **How it showed.** The job ran again after a lost disk and folder, after `schedule clear`, or after the bank had left.
- **Cause.** The job took any refusal for a book that did not count. A leaver refused even a repeat.
- **Fix.** After a refusal the job asks which book counts. If that may be its own, it waits for `recover`, or else exits 1. A leaver answers a repeat by a query. Without an order the zone is unknown, so the node names the nights that may be today's, and the job exits 2 until it is given `--session`. Python takes the same steps.
- **Test.** `test_the_job_of_a_book_that_counted_never_exits_4`.
- **Cost.** `submit` without its key still gets `taken` until `recover`.
