# A night that an outage or a test run hid never opened

- **Found by** a model that tested release 7, and shown by a tester (a model) on real processes.
- **How it showed.** A test run of 80 s covered the minute in which a night could be approved. Every bank's job then waited for seven days.
- **Cause.** After the cut-off, an order only joined other banks' approvals.
- **Fix.** A book for such a night makes its bank call the night due, under a digest that no terms have. Once t+1 banks have, every order approves it, and it runs as a late night. The ledger already stores such words, and an order of 0.6.0 joins the approvals. Waiting jobs send their books again when the node's reason changes. Opening the last missed night unasked lost, since banks may have run it under another name. So did taking any request for the night as the sign, since a look would then change the ledger. That left out queries, and nights with filers: the first fix opened those too, and a tester (a model) showed that they were certified four seconds later, without any filer's book. They were known issue 202.
- **Fix in release 8.** The ledger now knows which nights [were missed](../nights-keep-their-own.md). Such a night with filers is late from its opening, and waits the five minutes of a late night even if it has every bank's book. For a while an order also ran the last query that it had missed. That [was undone](hidden-query-read-the-night-before.md), so queries stay known issue 202.
- **Test.** `test_a_night_that_an_outage_hid_opens_once_two_banks_have_a_book_waiting`, `test_a_night_with_filers_that_an_outage_hid_opens_by_itself` and `test_a_night_that_an_outage_hid_runs_with_a_new_cutoff`.
- **Cost.** A waiting job sends its book a few more times. A missed night with filers takes five minutes more, unless a quorum runs `cutoff`.
