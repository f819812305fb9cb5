# A night that an outage or a test run hid never opened

- **Found by** a model that tested release 7, and shown by a tester (a model) on real processes.
- **How it showed.** A test run of 80 s covered the minute in which a night could be approved. Every bank's job then waited for seven days.
- **Cause.** After the cut-off, an order only joined other banks' approvals.
- **Fix.** A book for such a night makes its bank call the night due, under a digest that no terms have. Once t+1 banks have, every order approves it, and it runs as a late night. The ledger already stores such words, and an order of 0.6.0 joins the approvals. Waiting jobs send their books again when the node's reason changes. Opening the last missed night unasked lost, since banks may have run it under another name. So did taking any request for the night as the sign, since a look would then change the ledger. A night without banks' books therefore still needs an approval by hand. So does one with filers: the first fix opened those too, and a tester (a model) showed that they were certified four seconds later, without any filer's book. They need a least time open, which a quorum must keep to. That stays a known issue.
- **Test.** `test_a_night_that_an_outage_hid_opens_once_two_banks_have_a_book_waiting`.
- **Cost.** A waiting job sends its book a few more times.
